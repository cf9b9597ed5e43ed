package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.protocol.Span;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A collection's owner and key. */
class IdentityTest {
    private static final EncryptionKey SECOND = EncryptionKey.parse("2".repeat(64), "the second key");
    private static final EncryptionKey THIRD = EncryptionKey.parse("3".repeat(64), "the third key");

    private final MemoryDestination destination = new MemoryDestination();
    private final History history = History.random(1, 400, 20);
    private final Random random = new Random(1);

    @Test
    void aCollectionFromBeforeIdentitiesBelongsToItsNewestBackupsClusterAndKey() {
        history.backUp(with(History.KEY), History.full(100));

        assertThatThrownBy(() -> with(History.KEY).ownership().claim("b", false, random))
                .hasMessageContaining("--take-over");
        assertThatThrownBy(() -> claim(null)).hasMessageContaining("is encrypted");
        assertThatThrownBy(() -> claim(SECOND)).hasMessageContaining("not with the given key");
        assertThatThrownBy(() -> with(null).ownership().claim("b", true, random))
                .hasMessageContaining("is encrypted");
        assertThat(claim(History.KEY)).isEqualTo(claim(History.KEY));
    }

    @Test
    void ofTwoClustersThatRaceForANewCollectionOneIsRefused() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == MemoryDestination.Operation.PUT_IF_ABSENT) {
                destination.beforeEachCall(MemoryDestination.Fault.NONE);
                with(null).ownership().claim("b", false, random);
            }
        });

        assertThatThrownBy(() -> claim(null)).hasMessageContaining("another cluster, b");
    }

    @Test
    void theNewestKeyOpensAChainOfSeveralKeysAndAnOldOneOpensNothingNewer() {
        history.backUp(with(History.KEY), History.full(100));
        with(History.KEY).ownership().changeKey(History.CLUSTER, SECOND, null, random);
        history.backUp(with(SECOND), History.incremental(100, 200));
        with(SECOND).ownership().changeKey(History.CLUSTER, THIRD, null, random);
        with(SECOND).ownership().changeKey(History.CLUSTER, THIRD, null, random);
        history.backUp(with(THIRD), History.incremental(200, 300));

        assertThat(History.restore(with(THIRD), null)).isEqualTo(history.stateAt(300));
        assertThat(with(THIRD).verify(null, Runnable::run).problems()).isEmpty();
        assertThat(with(THIRD).slices(with(THIRD).chain(null), Span.ALL, 100)).hasSizeGreaterThan(1);
        assertThat(History.drain(with(THIRD).dump("full-100"))).isEqualTo(history.stateAt(100));
        assertThat(History.restore(with(SECOND), 150L)).isEqualTo(history.stateAt(150));
        assertThatThrownBy(() -> with(SECOND).chain(null)).hasMessageContaining("encrypted with key " + THIRD.id());
    }

    @Test
    void aBackupThatBeganUnderTheOldKeyCompletesButAPlainOneDoesNot() {
        claim(History.KEY);
        assertThatThrownBy(() -> history.backUp(with(null), History.full(50))).isInstanceOf(BackupRejected.class);

        with(History.KEY).ownership().changeKey(History.CLUSTER, SECOND, null, random);
        history.backUp(with(History.KEY), History.full(100));

        assertThat(History.restore(with(SECOND), null)).isEqualTo(history.stateAt(100));
    }

    @Test
    void aLostIdentityIsRebuiltFromTheOldKeys() {
        history.backUp(with(History.KEY), History.full(100));
        with(History.KEY).ownership().changeKey(History.CLUSTER, SECOND, null, random);
        history.backUp(with(SECOND), History.incremental(100, 200));
        destination.files().keySet().removeIf(name -> name.startsWith("identity/"));

        with(History.KEY).ownership().changeKey(History.CLUSTER, SECOND, null, random);

        assertThat(History.restore(with(SECOND), null)).isEqualTo(history.stateAt(200));
    }

    private String claim(@Nullable EncryptionKey key) {
        return with(key).ownership().claim(History.CLUSTER, false, random);
    }

    private Archive with(@Nullable EncryptionKey key) {
        return new Archive(destination, key);
    }
}
