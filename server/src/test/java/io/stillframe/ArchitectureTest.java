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
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.prune.Eraser;
import io.stillframe.archive.prune.Pruner;
import io.stillframe.audit.SpanHasher;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.admission.Permit;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.node.BackupService;
import io.stillframe.protocol.Codec;
import io.stillframe.range.Ranges;
import io.stillframe.range.SealedData;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.storage.Store;
import java.util.Arrays;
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
            List.of("gateway", "console"),
            List.of("feed", "imports", "repair"),
            List.of("backup", "audit", "slow"),
            List.of("archive", "meta"),
            List.of("range"),
            List.of("raft", "wal", "storage"),
            List.of("mvcc", "governor", "history"),
            List.of("client", "rpc", "machine"),
            List.of("environment", "access"),
            List.of("net", "disk", "trace"),
            List.of("runtime", "flow"),
            List.of("protocol"));

    private static final String[] BACKGROUND_WORK = packages(List.of(List.of("backup", "feed", "imports", "repair")));

    /** Single packages, from the top down. */
    private static final List<String> ARCHIVE = List.of(
            "archive.copy",
            "archive",
            "archive.prune",
            "archive.verify",
            "archive.inventory",
            "archive.read",
            "archive.chain",
            "archive.log",
            "archive.format",
            "archive.destination");

    private static final List<String> JOBS = List.of(
            "backup.jobs",
            "backup.jobs.load",
            "backup.jobs.save",
            "backup.jobs.run",
            "backup.jobs.ledger",
            "backup.jobs.state");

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
                .resideInAnyPackage(BACKGROUND_WORK)
                .or()
                .belongToAnyOf(BackupService.class)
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
                .resideInAnyPackage(BACKGROUND_WORK)
                .or()
                .belongToAnyOf(BackupService.class)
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
                        "io.stillframe.backup.admission", "io.stillframe.backup.export", "io.stillframe.feed")
                .and()
                .doNotBelongToAnyOf(BackupService.class)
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
        String keepingTime =
                "ClusterClock|Timelines|Timekeeper|IsolationCheck|RangeHost|Outbox|Reporter|LeaderCalls|Node";
        String delayed = "Agent|ChangeReader|Inquiries|Recovery|RightsLease|SpanCheck|Transaction|UnloadedKeys";
        String reporting = "DamageRepair|DifferingReplicas|ReplicaAudit|HeldLeases|WaitingRoom|FrontDoor|LoopParts";
        String repairing = "BackupService|RangeRebuild";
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
    void collectionsAndJobsAreLayeredWithin() {
        for (List<String> order : List.of(ARCHIVE, JOBS)) {
            String[] names = order.stream().map(name -> "io.stillframe." + name).toArray(String[]::new);
            for (int layer = 1; layer < names.length; layer++) {
                noClasses()
                        .that()
                        .resideInAPackage(names[layer])
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(Arrays.copyOf(names, layer))
                        .check(PRODUCT);
            }
        }
    }

    /** These are public only for the packages beside theirs. */
    @Test
    void collectionsAndJobsKeepTheirInsidesToThemselves() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.stillframe.archive..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Inventory.class, DamageNotes.class, Manifests.class, Eraser.class, Pruner.class)
                .check(PRODUCT);
        noClasses()
                .that()
                .resideOutsideOfPackage("io.stillframe.backup.jobs..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(JobStore.class, PhaseRun.class)
                .check(PRODUCT);
    }

    private static String[] packages(List<List<String>> layers) {
        return layers.stream()
                .flatMap(List::stream)
                .map(name -> "io.stillframe." + name + "..")
                .toArray(String[]::new);
    }
}
