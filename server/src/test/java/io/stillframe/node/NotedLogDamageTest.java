package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.raft.Entry;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.DamagedLogException;
import io.stillframe.wal.LogDirectory;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running node has met damage in its log, and halted. */
class NotedLogDamageTest {
    private static final String VALUE = "an old value";
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Simulator simulator = new Simulator(1);
    private Path root;
    private DataDirectory directory;
    private SimProcess process;

    @BeforeEach
    void open(@TempDir Path temporary) throws IOException {
        root = temporary;
        directory = DataDirectory.open(root, root, 128 << 20);
    }

    @AfterEach
    void close() throws IOException {
        directory.close();
    }

    @Test
    void theRestartGetsPastWhatACheckpointCovers() throws IOException {
        haltOnDamage(true);

        assertThat(directory.notedDamage()).isNull();
        Wal log = start();
        assertThat(log.skippedDamage()).contains("unreadable");
        assertThat(log.log(1).votedFor()).isEqualTo(2);
        assertThat(log.log(1).lastIndex()).isEqualTo(1);
    }

    @Test
    void itDoesNotGetPastAnUnflushedEntry() throws IOException {
        haltOnDamage(false);

        assertThatThrownBy(this::start).isInstanceOf(DamagedLogException.class);
    }

    @Test
    void itDoesNotTrustALogInWhichItFindsNoDamage() throws IOException {
        haltOnDamage(true);
        flipBit(1);

        assertThatThrownBy(this::start).isInstanceOf(DamagedLogException.class);
        assertThat(directory.notedDamage()).isNotNull();

        Files.delete(root.resolve("data/damaged"));
        assertThat(start().skippedDamage()).as("after the runbook").isNull();
    }

    @Test
    void olderDamageDoesNotExplainWhatLooksLikeATornWrite() throws IOException {
        haltOnDamage(true);
        Wal log = start();
        append(log, 2);
        haltOnReading(log, 2);
        // Release 0.7.0 leaves no note of its last batch.
        Files.delete(root.resolve("data/log/synced-to"));

        assertThatThrownBy(this::start).isInstanceOf(DamagedLogException.class);
        assertThat(directory.notedDamage()).isNotNull();
    }

    @Test
    void theRestartGetsPastASecondDamageThatACheckpointCovers() throws IOException {
        haltOnDamage(true);
        Wal log = start();
        append(log, 2);
        checkpoint(log, 2);
        haltOnReading(log, 2);

        assertThat(start().log(1).lastIndex()).isEqualTo(2);
    }

    @Test
    void aStartThatEndsJustAfterItHasMendedTheLogCostsNoData() throws IOException {
        Wal log = start();
        log.keepParity();
        append(log, 1);
        simulator.runFor(PATIENCE);
        haltOnReading(log, 1);
        SimProcess crashing = simulator.newMachine("node").start();
        Wal.open(
                crashing,
                crashing.newLoop("range"),
                LogDirectory.at(root.resolve("data/log")),
                WalOptions.DEFAULT,
                Wal.Past.MAYBE_NEW);
        crashing.kill();

        log = start();

        assertThat(log.log(1).lastIndex()).isEqualTo(1);
        assertThat(log.skippedDamage()).contains("a bad sector");
        checkpoint(log, 1);
        process.kill();
        assertThat(start().skippedDamage()).as("once a run has known of it").isNull();
    }

    private void haltOnDamage(boolean flushed) throws IOException {
        Wal log = start();
        log.log(1).saveVote(1, 2);
        append(log, 1);
        checkpoint(log, flushed ? 1 : 0);
        haltOnReading(log, 1);
    }

    private void append(Wal log, int index) {
        log.log(1).append(new Entry(index, 1, index, Entry.Kind.DATA, VALUE.getBytes(StandardCharsets.UTF_8)));
        log.sync(() -> {});
        simulator.await("a sync", PATIENCE, () -> log.pendingBytes() == 0);
        log.log(1).evictThrough(index);
    }

    private void checkpoint(Wal log, int released) {
        log.log(1).releaseThrough(released);
        log.checkpoint();
        simulator.runFor(PATIENCE);
    }

    /** Each run writes one entry, to a file of its own. */
    private void haltOnReading(Wal log, int index) throws IOException {
        flipBit(index);

        List<Throwable> causes = new ArrayList<>();
        process.onHalt(causes::add);
        log.log(1).entries(index, index, 1000, () -> {});
        simulator.await("a halt", PATIENCE, () -> !causes.isEmpty());
        directory.noteFailure(causes.getFirst());
    }

    private Wal start() throws IOException {
        process = simulator.newMachine("node").start();
        return directory.openLog(process, process.newLoop("range"), Wal.Past.MAYBE_NEW);
    }

    private void flipBit(int sequence) throws IOException {
        Path segment = root.resolve("data/log/00000000000" + sequence + ".log");
        int at = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(VALUE.substring(1)) - 1;
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(at);
            int old = file.read();
            file.seek(at);
            file.write(old ^ 1);
        }
    }
}
