package io.stillframe.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The server's {@code ArchitectureTest} has the same rule for the modules below this one. */
class PackageCyclesTest {
    @Test
    void noPackagesDependOnEachOtherInACircle() {
        slices().matching("io.(**)")
                .should()
                .beFreeOfCycles()
                .check(new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .importPackages("io.stillframe.cli", "io.stillframe.workload"));
    }
}
