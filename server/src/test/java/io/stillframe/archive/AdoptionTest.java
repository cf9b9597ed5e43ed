package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Piece;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A collection stays as version 0.6.0 knows it until its owner is upgraded, and then gets its log with no loss. */
class AdoptionTest {
    private static final BackupSpec NEXT = incremental(200, 250);

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive earlier = beforeUpgrade(destination);
    private final Archive upgraded = new Archive(destination, History.KEY);
    private final History history = History.random(1, 300, 20);
    private final Random random = new Random(1);

    @BeforeEach
    void backUpBeforeTheUpgrade() {
        earlier.ownership().claim(CLUSTER, false, random);
        publish(earlier, full(50));
        publish(earlier, full(100));
        publish(earlier, incremental(100, 200));
    }

    @Test
    void untilTheUpgradeBackupsAreOnlyAddedAndInTheOldFormat() {
        EncryptionKey next = EncryptionKey.parse("2".repeat(64), "the next key");

        assertThat(History.prune(earlier, CLUSTER, 200)).isEmpty();
        assertThatThrownBy(() -> earlier.ownership().claim("successor", true, random))
                .hasMessageContaining("every node");
        assertThatThrownBy(() -> earlier.ownership().changeKey(CLUSTER, next, null, random))
                .hasMessageContaining("every node");

        assertThat(ids(earlier)).hasSize(3);
        destination.files().forEach((name, content) -> {
            if (!name.startsWith(Layout.DATA)) {
                assertThat(name).matches("identity/0+1|manifests/.*\\.manifest");
                assertThat(new String(content, UTF_8)).startsWith("{\"format\":1,");
            }
        });
    }

    @Test
    void readersAndOtherClustersWriteNothing() {
        destination.beforeEachCall((operation, _) -> assertThat(operation).isIn(Operation.READ, Operation.LIST));

        assertThat(History.restore(upgraded, null)).isEqualTo(history.stateAt(200));
        assertThat(upgraded.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(History.prune(upgraded, CLUSTER, 200)).isEmpty();
        upgraded.deletions().finishDeleting();
        assertThatThrownBy(() -> upgraded.ownership().claim("another", false, random))
                .hasMessageContaining("--take-over");
        assertThatThrownBy(() -> upgraded.deletions().delete(Set.of("full-50"), 1, Runnable::run))
                .hasMessageContaining("backup reindex");
    }

    @Test
    void theLogShutsEarlierReleasesOut() {
        String id = earlier.ownership().collectionId();

        assertThat(upgraded.ownership().claim(CLUSTER, false, random)).isEqualTo(id);

        assertThat(textOf("identity/0000000002")).startsWith("{\"format\":2,");
        assertThat(textOf("manifests/log.manifest")).startsWith("{\"format\":3,");
        assertThat(History.prune(upgraded, CLUSTER, 200)).containsExactly("full-50");
        assertThat(upgraded.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aBackupThatCompletesBesideTheAdoptionIsInTheLog() {
        Consumer<MemoryDestination> adopt =
                files -> new Archive(files, History.KEY).ownership().claim(CLUSTER, false, random);
        Consumer<MemoryDestination> publish = files -> publish(beforeUpgrade(files), NEXT);

        atEachCall(publish, adopt, this::assertHasLogWithNext);
        atEachCall(adopt, publish, this::assertHasLogWithNext);
    }

    @Test
    void anAdoptionThatIsCutShortAtAnyCallIsFinishedByTheNextBackup() {
        atEachCall(
                files -> {
                    try {
                        new Archive(files, History.KEY).ownership().claim(CLUSTER, false, random);
                    } catch (ArchiveException outage) {
                        assertThat(outage.isRetryable()).isTrue();
                    }
                },
                _ -> {
                    throw MemoryDestination.outage();
                },
                archive -> {
                    assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(200));
                    archive.marks().markInExisting(CLUSTER, NEXT.id(), random);
                    publish(archive, NEXT);
                    assertHasLogWithNext(archive);
                });
    }

    @Test
    void aFormerOwnerOfAnEarlierReleaseFindsItsManifestsNameTaken() {
        earlier.marks().mark(NEXT.id());

        upgraded.ownership().claim("successor", true, random);

        assertThat(textOf(Layout.manifestOf(NEXT.id()))).isEqualTo("shut out by a take-over\n");
        assertThat(upgraded.contents().damaged()).isEmpty();
        assertThat(upgraded.deletions().unfinished()).containsExactly(NEXT.id());
    }

    @Test
    void nothingIsBuiltOnWhatAnEarlierReleaseIsDeleting() {
        destination.files().put("manifests/inc-100-200.delete-1.deleting", new byte[0]);

        assertThatThrownBy(() -> publish(earlier, NEXT)).isInstanceOf(ChainBroken.class);
        upgraded.ownership().claim(CLUSTER, false, random);

        assertThatThrownBy(() -> publish(upgraded, NEXT)).isInstanceOf(ChainBroken.class);
        assertThat(upgraded.coverage().parentForIncremental(CLUSTER).id()).isEqualTo("full-100");
        assertThat(ids(upgraded)).contains("inc-100-200");
    }

    @Test
    void aDeleterOfAnEarlierReleaseSeesThePublisherOrIsSeenByIt() {
        List<Piece> pieces = history.export(earlier, NEXT.id(), history.heldBy(NEXT));
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && name.endsWith(".publishing")) {
                assertThat(name).matches("manifests/inc-200-250\\.200-250\\.\\w+\\.publishing");
                destination.files().put("manifests/inc-200-250.delete-1.deleting", new byte[0]);
            }
        });

        assertThatThrownBy(() -> earlier.publishInChain(NEXT, List.of(), pieces, random))
                .isInstanceOf(BackupRejected.class);
    }

    @Test
    void aDeletionThatAnEarlierReleaseLeftHalfDoneIsFinished() {
        destination.files().put(Layout.tombstoneOf("full-50"), new byte[0]);
        destination.files().remove(Layout.manifestOf("full-50"));
        upgraded.ownership().claim(CLUSTER, false, random);

        upgraded.deletions().finishDeleting();

        assertThat(destination.list(Layout.DATA)).containsExactly("full-100", "inc-100-200");
    }

    @Test
    void aManifestThatIsDamagedAtTheAdoptionCountsOnceItIsMended() {
        String name = Layout.manifestOf("inc-100-200");
        byte[] sound = destination.files().put(name, new byte[1]);
        upgraded.ownership().claim(CLUSTER, false, random);
        assertThatThrownBy(() -> upgraded.chain(null)).hasMessageContaining(name);
        assertThat(upgraded.deletions().unfinished()).isEmpty();

        destination.files().put(name, sound);

        publish(upgraded, NEXT);
        assertThat(History.restore(upgraded, null)).isEqualTo(history.stateAt(250));
    }

    private void assertHasLogWithNext(Archive archive) {
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        archive.deletions().delete(Set.of("full-50"), 1, Runnable::run);
        assertThat(ids(archive)).containsExactly("full-100", "inc-100-200", NEXT.id());
    }

    private void atEachCall(
            Consumer<MemoryDestination> first, Consumer<MemoryDestination> second, Consumer<Archive> check) {
        for (int call = 0; ; call++) {
            MemoryDestination files = new MemoryDestination();
            files.files().putAll(destination.files());
            AtomicInteger left = new AtomicInteger(call);
            files.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    second.accept(files.withoutFaults());
                }
            });
            first.accept(files);
            if (left.get() >= 0) {
                return;
            }
            check.accept(new Archive(files.withoutFaults(), History.KEY));
        }
    }

    private void publish(Archive archive, BackupSpec spec) {
        archive.publishInChain(spec, List.of(), history.export(archive, spec.id(), history.heldBy(spec)), random);
    }

    private String textOf(String name) {
        return new String(destination.files().get(name), UTF_8);
    }

    private static Archive beforeUpgrade(MemoryDestination files) {
        return new Archive(files, History.KEY, () -> false);
    }

    private static List<String> ids(Archive archive) {
        return archive.list().stream().map(BackupSummary::id).toList();
    }
}
