package io.stillframe;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.constructors;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.stillframe.audit.SpanHasher;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.admission.Permit;
import io.stillframe.protocol.Codec;
import io.stillframe.range.Ranges;
import io.stillframe.range.SealedData;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.storage.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules that make the export order, and the layering, a property of the build. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.stillframe");

    /** From the top down. */
    private static final List<List<String>> LAYERS = List.of(
            List.of("node"),
            List.of("gateway", "console", "backup", "audit", "slow"),
            List.of("archive", "meta"),
            List.of("range"),
            List.of("raft", "wal", "storage"),
            List.of("mvcc", "governor", "history"),
            List.of("client", "rpc", "machine"),
            List.of("environment", "access"),
            List.of("net", "disk", "trace"),
            List.of("runtime", "flow"),
            List.of("protocol"));

    /** The audit has a pace of its own, and the rule below keeps it out of the export queue. */
    @Test
    void onlyAPermitReadsAnExportPage() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(Permit.class, SpanHasher.class)
                .should()
                .accessTargetWhere(target(name("read")).and(target(owner(assignableTo(SealedData.class)))))
                .check(PRODUCT);
    }

    @Test
    void backupsCannotOpenSnapshotsOfTheirOwn() {
        noClasses()
                .that()
                .resideInAPackage("io.stillframe.backup..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Store.class)
                .check(PRODUCT);
    }

    /** A future would turn a plain exception into one more retry, where {@code Invariants} stops the node first. */
    @Test
    void backupsReportBrokenInvariantsAsSuch() {
        noClasses()
                .that()
                .resideInAPackage("io.stillframe.backup..")
                .should()
                .callConstructorWhere(target(owner(assignableTo(IllegalStateException.class))))
                .check(PRODUCT);
    }

    @Test
    void onlyAdmissionMakesPermits() {
        constructors()
                .that()
                .areDeclaredIn(Permit.class)
                .should()
                .onlyBeCalled()
                .byClassesThat()
                .belongToAnyOf(Admission.class)
                .check(PRODUCT);
    }

    @Test
    void foregroundCodeCannotReachTheExportQueue() {
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "io.stillframe.backup",
                        "io.stillframe.backup.admission",
                        "io.stillframe.backup.export",
                        "io.stillframe.backup.feed")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Admission.class, Permit.class)
                .check(PRODUCT);
    }

    /** Otherwise a change to a request or a reply would change what is on disk. */
    @Test
    void whatRangesStoreIsWrittenWithoutTheWiresCodec() {
        noClasses()
                .that()
                .resideInAPackage("io.stillframe.range.state")
                .should()
                .accessTargetWhere(target(owner(assignableTo(Codec.class)))
                        .or(target(name("writeVersion")))
                        .or(target(name("readVersion")))
                        .or(target(name("readEnum"))))
                .check(PRODUCT);
    }

    /** It may lag by a whole outage. See journal/time-after-an-outage.md before adding a class. */
    @Test
    void fewClassesReadTheRoughClock() {
        String keepingTime = "ClusterClock|Timelines|Timekeeper|Company|RangeHost|Outbox|Reporter|LeaderCalls|Node";
        String delayed = "Agent|ChangeReader|Inquiries|Recovery|RightsLease|SpanCheck|Transaction|UnloadedKeys";
        String reporting = "DamageRepair|DifferingReplicas|ReplicaAudit|HeldLeases|WaitingRoom|FrontDoor|LoopParts";
        String repairing = "BackupService|BuildingSite";
        noClasses()
                .that()
                .haveNameNotMatching(
                        ".*\\.(%s)(\\$.*)?".formatted(String.join("|", keepingTime, delayed, reporting, repairing)))
                .should()
                .accessTargetWhere(target(name("now"))
                        .and(target(owner(assignableTo(ClusterClock.class).or(assignableTo(Ranges.class))))))
                .check(PRODUCT);
    }

    @Test
    void dependenciesPointDownward() {
        for (int layer = 1; layer < LAYERS.size(); layer++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages(LAYERS.subList(layer, layer + 1)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages(LAYERS.subList(0, layer)))
                    .check(PRODUCT);
        }
    }

    @Test
    void noPackagesDependOnEachOtherInACircle() {
        slices().matching("io.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void aCollectionRestsOnItsFormatAndThatOnItsDestination() {
        noClasses()
                .that()
                .resideInAPackage("io.stillframe.archive.*")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.stillframe.archive")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAPackage("io.stillframe.archive.destination")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.stillframe.archive.format")
                .check(PRODUCT);
    }

    private static String[] packages(List<List<String>> layers) {
        return layers.stream()
                .flatMap(List::stream)
                .map(name -> "io.stillframe." + name + "..")
                .toArray(String[]::new);
    }
}
