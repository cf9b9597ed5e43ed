package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unmounted share leaves an empty folder at its path. Every call must then wait, and leave that folder empty. */
class UnmountedShareTest {
    private static final Version VERSION = new Version(Key.of("k"), 1, new byte[1]);

    @TempDir
    Path folder;

    private Path mountPoint;
    private Destination destination;
    private Archive archive;
    private DataFileWriter file;

    @BeforeEach
    void beginABackup() {
        mountPoint = folder.resolve("mnt");
        destination = Destinations.open(mountPoint.toString());
        archive = new Archive(destination, null);
        archive.marks().mark("full-1");
        file = archive.newFile("full-1", new Random(1));
        file.add(VERSION);
        file.endPiece(Positions.EDGE, Positions.EDGE);
    }

    @Test
    void dataAndCatalogsWaitForTheShare() throws IOException {
        assertWaitsWhileUnmounted(file::upload);
        List<Piece> pieces = file.upload();
        assertWaitsWhileUnmounted(() -> archive.storeList("full-1", pieces, new Random(2)));
        assertWaitsWhileUnmounted(() -> archive.publish(History.full(1), pieces, new Random(2)));
        archive.publish(History.full(1), pieces, new Random(2));

        assertThat(History.restore(archive, null)).containsExactly(VERSION);
    }

    @Test
    void aRoundDoesNotStartTheCollectionAgain() throws IOException {
        assertWaitsWhileUnmounted(() -> archive.marks().markInExisting(History.CLUSTER, "round", new Random(2)));
        archive.marks().markInExisting(History.CLUSTER, "round", new Random(2));

        assertThat(archive.marks().isMarked("round")).isTrue();
    }

    @Test
    void aManifestWaitsForTheShare() throws IOException {
        Manifest manifest = archive.publish(History.full(1), file.upload(), new Random(2));

        assertWaitsWhileUnmounted(
                () -> new Manifests(destination, new Keyring(null, new Identities(destination))).publish(manifest));
    }

    @Test
    void aRestoreDoesNotTakeItsFilesForMissing() throws IOException {
        archive.publish(History.full(1), file.upload(), new Random(2));
        Chain chain = archive.chain(List.of("full-1"), 1);

        assertWaitsWhileUnmounted(() -> archive.chain(List.of("full-1"), 1));
        assertWaitsWhileUnmounted(() -> archive.fingerprint(chain, Span.ALL, Runnable::run));
    }

    @Test
    void aManifestThatCouldNotBeSeenDoesNotCountAsDeleted() throws IOException {
        archive.publish(History.full(1), file.upload(), new Random(2));

        assertWaitsWhileUnmounted(() -> destination.delete(List.of(Layout.manifestOf("full-1"))));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void aShareThatIsAwayForAFewCallsOfAnAdoptionHidesNoBackup(int callsAway) {
        for (int first = 0; ; first++) {
            MemoryDestination share = new MemoryDestination();
            History.random(1, 20, 20)
                    .backUp(History.withoutLog(share, null), History.full(10), History.incremental(10, 20));
            String id = new Archive(share, null).ownership().collectionId();
            Map<String, byte[]> away = new HashMap<>();
            AtomicInteger calls = new AtomicInteger(-first);
            share.beforeEachCall((operation, _) -> {
                int call = calls.getAndIncrement();
                if (call == 0) {
                    away.putAll(share.files());
                    share.files().clear();
                } else if (call == callsAway) {
                    share.files().putAll(away);
                    away.clear();
                }
                if (!away.isEmpty() && operation != MemoryDestination.Operation.LIST) {
                    throw MemoryDestination.outage();
                }
            });

            var _ = catchThrowableOfType(
                    ArchiveException.class,
                    () -> new Archive(share, null).marks().markInExisting(History.CLUSTER, "round", new Random(2)));

            share.files().putAll(away);
            Archive after = new Archive(share.withoutFaults(), null);
            assertThat(after.list()).as("from call %d", first).hasSize(2);
            assertThat(after.ownership().collectionId()).isEqualTo(id);
            if (calls.get() <= 0) {
                return;
            }
        }
    }

    private void assertWaitsWhileUnmounted(Runnable call) throws IOException {
        Path share = Files.move(mountPoint, folder.resolve("share"));
        Files.createDirectory(mountPoint);

        assertThatThrownBy(call::run)
                .hasMessageContaining("mounted")
                .isInstanceOfSatisfying(
                        ArchiveException.class, e -> assertThat(e.isRetryable()).isTrue());
        assertThat(mountPoint).isEmptyDirectory();

        Files.delete(mountPoint);
        Files.move(share, mountPoint);
    }
}
