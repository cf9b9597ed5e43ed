package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection is plain or encrypted from its first moment, and no plain file reaches an encrypted one. */
class PlainAfterEncryptionTest {
    private static final String REMEDY = "back up to a new collection with --key-file";

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive plain = new Archive(destination, null);
    private final Archive encrypted = new Archive(destination, History.KEY);
    private final History history = History.random(1, 100, 20);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPlainCollectionIsRefusedAKeyInEveryWay(boolean hasIdentity) {
        if (hasIdentity) {
            plain.ownership().claim(History.CLUSTER, false, random);
        }
        history.backUp(plain, History.full(50));
        Set<String> before = Set.copyOf(destination.files().keySet());

        assertThatThrownBy(() -> plain.ownership().changeKey(History.CLUSTER, History.KEY, null, random))
                .hasMessageContaining(REMEDY);
        assertThatThrownBy(() -> encrypted.ownership().changeKey(History.CLUSTER, History.KEY, null, random))
                .hasMessageContaining(REMEDY);
        assertThatThrownBy(() -> encrypted.ownership().claim(History.CLUSTER, false, random))
                .hasMessageContaining(REMEDY);
        assertThatThrownBy(() -> encrypted.ownership().claim("another", true, random))
                .hasMessageContaining(REMEDY);
        assertThat(destination.files().keySet()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ofAPlainAndAnEncryptedFirstBackupThatRaceOnlyOneWritesAnything(boolean plainStarts) {
        for (int call = 0; call < 30; call++) {
            MemoryDestination files = new MemoryDestination();
            List<String> completed = new ArrayList<>();
            AtomicInteger left = new AtomicInteger(call);
            files.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    tryFirstBackup(files.withoutFaults(), plainStarts ? History.KEY : null, 60, completed);
                }
            });

            tryFirstBackup(files, plainStarts ? null : History.KEY, 50, completed);

            assertThat(completed).hasSize(1);
            assertThat(files.withoutFaults().list("data")).isEqualTo(completed);
        }
    }

    @Test
    void aPlainJobWritesNothingIntoAnEncryptedCollectionThatTookItsPlace() {
        plain.ownership().claim(History.CLUSTER, false, random);
        List<Piece> pieces = history.export(plain, "full-100", history.stateAt(100));
        destination.files().clear();
        encrypted.ownership().claim(History.CLUSTER, false, random);

        assertThatThrownBy(() -> plain.storeList("full-100", pieces, random)).isInstanceOf(BackupRejected.class);
        assertThatThrownBy(() -> history.export(plain, "full-100", history.stateAt(100)))
                .isInstanceOf(BackupRejected.class);
        assertThat(destination.list("data")).isEmpty();
    }

    private void tryFirstBackup(
            MemoryDestination files, @Nullable EncryptionKey key, long asOf, List<String> completed) {
        Archive archive = new Archive(files, key);
        try {
            archive.ownership().claim(History.CLUSTER, true, random);
        } catch (ArchiveException refusal) {
            assertThat(refusal).hasMessageContaining("encrypted");
            return;
        }
        history.backUp(archive, History.full(asOf));
        completed.add(History.full(asOf).id());
    }
}
