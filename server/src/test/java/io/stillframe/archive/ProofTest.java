package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.verify.Proof;
import io.stillframe.archive.verify.Verification;
import org.junit.jupiter.api.Test;

/** Verification finds a version that an export missed, although every checksum is right. */
class ProofTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, History.KEY);
    private final History history = History.random(1, 400, 20);

    @Test
    void aFullAndTheChainThatRunsPastItProveEachOther() {
        history.backUp(archive, History.full(100), History.incremental(100, 250), History.full(200), History.full(300));

        Verification verification = archive.verify(null, Runnable::run);

        assertThat(verification.problems()).isEmpty();
        assertThat(verification.proofs())
                .containsExactly(
                        new Proof("full-200", hashAt(200).hex(), hashAt(200).keys(), Proof.Witness.EARLIER_BACKUPS));
    }

    @Test
    void anIncrementalThatMissedAWriteDiffersFromTheNextFull() {
        history.backUp(archive, History.full(100), History.full(200));
        backUpWithoutTheWriteAt(200, History.incremental(100, 250));

        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains("full-200", "to inc-100-250 give");
    }

    @Test
    void aRecordedFingerprintProvesOneBackupAndExposesAnother() {
        history.backUp(archive, History.full(100));
        backUpWithoutTheWriteAt(200, History.incremental(100, 200));
        archive.recordFingerprint(History.CLUSTER, 100, hashAt(100));
        archive.recordFingerprint(History.CLUSTER, 200, hashAt(200));
        archive.deletions().removeLeftovers("full-100");

        Verification verification = archive.verify("inc-100-200", Runnable::run);

        assertThat(verification.proofs())
                .containsExactly(
                        new Proof("full-100", hashAt(100).hex(), hashAt(100).keys(), Proof.Witness.CLUSTER));
        assertThat(verification.problems()).singleElement().asString().contains("inc-100-200", "the cluster had");
    }

    private void backUpWithoutTheWriteAt(long timestamp, BackupSpec spec) {
        History.backUpExactly(
                archive,
                spec,
                history.heldBy(spec).stream()
                        .filter(version -> version.timestamp() != timestamp)
                        .toList());
    }

    private Fingerprint hashAt(long timestamp) {
        Fingerprint.Builder hash = new Fingerprint.Builder();
        history.stateAt(timestamp).forEach(hash::add);
        return hash.build();
    }
}
