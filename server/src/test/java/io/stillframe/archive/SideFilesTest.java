package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The known issues of fingerprints and proofs that are damaged or cannot be read. No restore needs those files. */
class SideFilesTest {
    private static final String FINGERPRINT = Layout.fingerprintOf("full-100");

    private final History history = History.random(1, 700, 20);
    private final Random random = new Random(1);
    private final MemoryDestination from = new MemoryDestination();
    private final MemoryDestination to = new MemoryDestination();
    private final Archive source = new Archive(from, null);
    private final Archive copy = new Archive(to, null);

    @BeforeEach
    void backUpAndCopy() {
        source.ownership().claim(CLUSTER, false, random);
        history.backUp(source, full(100));
        source.recordFingerprint(CLUSTER, 100, source.fingerprint(source.chain(100L), Span.ALL, Runnable::run));
        runCopier();
        assertThat(to.files()).containsKey(FINGERPRINT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewFullIsCopiedThoughAnOldOnesFingerprintCannotBeRead(boolean inSource) {
        history.backUp(source, full(400));
        failToRead(inSource ? from : to, FINGERPRINT);

        runCopier();

        List<String> copied = copy.list().stream().map(BackupSummary::id).toList();
        KnownIssue.expectedToFail("full-400", () -> assertThat(copied).contains("full-400"));
    }

    @Test
    void aFingerprintThatVerifyFindsDamagedInTheCopyIsMended() {
        byte[] content = to.files().get(FINGERPRINT);
        content[content.length / 2] ^= 1;
        assertThat(copy.verify(null, Runnable::run).problems()).isNotEmpty();

        runCopier();

        KnownIssue.expectedToFail(
                FINGERPRINT,
                () -> assertThat(copy.verify(null, Runnable::run).problems()).isEmpty());
    }

    /** As {@code backup list} asks. */
    @Test
    void everyBackupHasAStandingThoughAnOldProofCannotBeRead() {
        history.backUp(source, History.incremental(100, 200));
        String merged = History.merge(source, 200L, random);
        source.merges().proofs().record(merged);
        history.backUp(source, full(400));
        failToRead(from, Layout.proofOf(merged));

        View view = source.view();

        KnownIssue.expectedToFail(
                "the destination is unavailable",
                () -> assertThatCode(() -> view.backups().forEach(view::standingOf))
                        .doesNotThrowAnyException());
    }

    private static void failToRead(MemoryDestination store, String file) {
        store.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.READ && name.equals(file)) {
                throw MemoryDestination.outage();
            }
        });
    }

    /** For twenty minutes, and like a schedule it goes on after a failure. */
    private void runCopier() {
        Copier copier = new Copier(source, copy, CopyRetention.ALL, 0);
        copier.begin(random);
        for (int minute = 1; minute <= 20; minute++) {
            try {
                copier.step(1 << 20, Duration.ofMinutes(minute).toNanos(), null, Sanction.GIVEN);
            } catch (ArchiveException failure) {
                assertThat(failure.isRetryable()).isTrue();
            }
        }
    }

    private static BackupSpec full(long asOf) {
        Configuration saved = Configuration.NONE.withRanges(MergeTest.RANGES).withSoundPast(true);
        return new BackupSpec("full-" + asOf, CLUSTER, Kind.FULL, 0, asOf, List.of(), saved);
    }
}
