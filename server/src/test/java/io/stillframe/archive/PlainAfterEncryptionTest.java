package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.Piece;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No plain file reaches a collection once it has a key, whatever its writer had checked before. */
class PlainAfterEncryptionTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive plain = new Archive(destination, null);
    private final History history = History.random(1, 100, 20);
    private final Random random = new Random(1);

    @BeforeEach
    void claim() {
        plain.ownership().claim(History.CLUSTER, false, random);
    }

    @Test
    void aListOfPiecesIsRefused() {
        List<Piece> pieces = history.export(plain, "full-100", history.stateAt(100));
        startEncrypting();
        Set<String> before = Set.copyOf(destination.files().keySet());

        assertThatThrownBy(() -> plain.storeList("full-100", pieces, random)).isInstanceOf(BackupRejected.class);

        assertThat(destination.files().keySet()).isEqualTo(before);
    }

    @Test
    void aFileThatWasOnItsWayIsTakenBack() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT) {
                startEncrypting();
            }
        });

        assertThatThrownBy(() -> history.export(plain, "full-100", history.stateAt(100)))
                .isInstanceOf(BackupRejected.class);

        assertThat(destination.list("data")).isEmpty();
    }

    @Test
    void aFileWhoseWriterDiedGoesWithTheLastPlainBackup() {
        history.backUp(plain, History.full(50));
        uploadAcrossTheFirstKeyAndDie();
        Archive encrypted = new Archive(destination.withoutFaults(), History.KEY);
        history.backUp(encrypted, History.full(90));
        assertThat(encrypted.unfinished()).containsExactly("full-100");

        encrypted.delete(Set.of("full-50"), 1, Runnable::run);

        assertThat(destination.withoutFaults().list("data")).containsExactly("full-90");
    }

    @Test
    void aFileWhoseWriterDiesNeverLands() {
        uploadAcrossTheFirstKeyAndDie();

        KnownIssue.expectedToFail(
                "full-100",
                () -> assertThat(destination.withoutFaults().list("data")).isEmpty());
    }

    private void uploadAcrossTheFirstKeyAndDie() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT) {
                startEncrypting();
                destination.beforeEachCall((_, _) -> {
                    throw MemoryDestination.outage();
                });
            }
        });
        assertThatThrownBy(() -> history.export(plain, "full-100", history.stateAt(100)))
                .hasMessageContaining("unavailable");
    }

    private void startEncrypting() {
        plain.ownership().changeKey(History.CLUSTER, History.KEY, null, random);
    }
}
