package io.stillframe.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.sim.PowerCut;
import io.stillframe.sim.SimFile;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.DamagedLogException;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Cuts a log's power at any step, and opens copies of what is left, with and without harm to its end. An unharmed copy
 * must open and see no damage. A harmed one has all that was acknowledged, or is refused. Once the log keeps a second
 * copy of its end, harm to one block of either must not even cost that.
 */
public final class LogEndScenario {
    private static final int LIVES = 4;
    private static final int TRIALS = 6;
    private static final int BLOCK_BYTES = 4096;
    private static final int SEGMENT_HEADER_BYTES = 28;
    private static final int COPIED_ENTRY_BYTES_MAX = 1900;
    private static final String SYNCED_TO = "synced-to";
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Simulator simulator;
    private final RandomGenerator random;
    private final SimMachine machine;
    private final WalOptions options;
    private final SimFolder folder = new SimFolder();
    private final List<byte[]> entries = new ArrayList<>();
    private int acknowledged;
    private boolean copies;
    private SimProcess process;
    private Wal.Past past = Wal.Past.MAYBE_NEW;

    /** The files before the last few acknowledged batches, to which a lost write takes a block back. */
    private SimFolder earlier = new SimFolder();

    /** How many of the last batches have a second copy. */
    private int copiedBatches;

    private enum Harm {
        FLIPPED,
        WIPED,
        GARBLED,
        LOST_WRITE
    }

    public LogEndScenario(Simulator simulator) {
        this.simulator = simulator;
        random = simulator.random();
        machine = simulator.newMachine("node");
        long segmentBytes = 1024L << random.nextInt(8);
        options = new WalOptions(segmentBytes * random.nextInt(2, 6), segmentBytes / 2, segmentBytes, 1 << 20);
    }

    public void run() {
        for (int life = 0; life < LIVES; life++) {
            boolean atRest = live();
            if (!atRest) {
                cutWithAGarbledSector();
            }
            folder.losePower(random);
            assertThat(opens(folder.copy(), false))
                    .as("opens after a power cut")
                    .isTrue();
            for (int trial = 0; trial < TRIALS && acknowledged > 0; trial++) {
                harmOneBlock(atRest);
                harmBothFiles();
            }
        }
    }

    /** Returns whether it ended with no write under way. */
    private boolean live() {
        Wal wal = openThroughPowerCuts();
        RaftLog log = wal.log(1);
        assertThat(log.lastIndex()).as("the last entry").isBetween((long) acknowledged, (long) entries.size());
        acknowledged = (int) log.lastIndex();
        entries.subList(acknowledged, entries.size()).clear();
        copiedBatches = 0;
        earlier = folder.copy();
        wal.keepCopyOnce(() -> copies);
        if (random.nextBoolean()) {
            folder.cutPowerAfter(random.nextInt(150));
        }
        int bytesMax = simulator.pick(List.of(30, 600, COPIED_ENTRY_BYTES_MAX));
        for (int left = random.nextInt(1, 60); left > 0 && process.isAlive(); left--) {
            copies |= simulator.chance(0.05);
            if (left <= 3 && random.nextBoolean()) {
                earlier = folder.copy();
            }
            append(wal, random.nextInt(simulator.chance(0.05) ? 12_000 : bytesMax));
        }
        boolean atRest = process.isAlive();
        process.kill();
        folder.cancelPowerCut();
        return atRest;
    }

    private Wal openThroughPowerCuts() {
        while (true) {
            try {
                if (simulator.chance(0.4)) {
                    folder.cutPowerAfter(random.nextInt(30));
                }
                Wal wal = open(folder);
                folder.cancelPowerCut();
                assertThat(wal.skippedDamage()).as("damage after a power cut").isNull();
                past = Wal.Past.THIS_RELEASE;
                return wal;
            } catch (PowerCut _) {
                simulator.count("power cuts during recovery");
                process.kill();
                folder.losePower(random);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private Wal open(SimFolder files) throws IOException {
        process = machine.start();
        return Wal.open(process, process.newLoop("range"), files.mount(), options, past);
    }

    private void append(Wal wal, int bytes) {
        entries.add(randomBytes(bytes));
        int index = entries.size();
        RaftLog log = wal.log(1);
        log.append(new Entry(index, 1, index, Entry.Kind.DATA, entries.getLast()));
        log.releaseThrough(index - 1);
        wal.sync(() -> acknowledged = index);
        simulator.await("a sync", PATIENCE, () -> acknowledged == index || !process.isAlive());
        // The cleaner's batches hold entries of any size.
        boolean cleaning = wal.writtenBytes() > options.budgetBytes() / 4 || log.baseIndex() > 0;
        copiedBatches = copies && !cleaning && bytes <= COPIED_ENTRY_BYTES_MAX ? copiedBatches + 1 : 0;
    }

    /** Some disks leave rubbish in the sector that they were writing. That may count as damage, but never as nothing. */
    private void cutWithAGarbledSector() {
        SimFolder files = folder.copy();
        List<SimFile> writing =
                files.files().values().stream().filter(SimFile::hasUnsynced).toList();
        if (!writing.isEmpty()) {
            SimFile file = simulator.pick(writing);
            int at = file.anyUnsyncedOffset(random) / BLOCK_BYTES * BLOCK_BYTES;
            files.losePower(random);
            int from = file == files.files().get(SYNCED_TO) ? at : Math.max(at, SEGMENT_HEADER_BYTES);
            overwrite(file, from, randomBytes(at + BLOCK_BYTES - from));
            count("cuts that garble a block", opens(files, true));
        }
    }

    private void harmOneBlock(boolean atRest) {
        SimFolder files = folder.copy();
        boolean inCopy = random.nextBoolean();
        Place place = inCopy ? placeInCopy() : placeInLog();
        harm(files, place, simulator.pick(List.of(Harm.values())), 1);
        boolean opened = opens(files, true);
        count("one bad block", opened);
        if (opened) {
            files.losePower(random);
            assertThat(opens(files, true)).as("what was mended stays so").isTrue();
        }
        boolean covered = inCopy ? copiedBatches > 0 : copiedBytes() >= place.bytesBeforeEnd();
        if (atRest && covered) {
            assertThat(opened).as("opens with one bad block, at %s", place).isTrue();
            simulator.count(inCopy ? "bad blocks of the copy got past" : "bad blocks of the log mended");
        }
    }

    /** If the copy goes back to an earlier, sound state too, nothing can tell. So its writes are not lost here. */
    private void harmBothFiles() {
        SimFolder files = folder.copy();
        Place inLog = placeInLog();
        switch (random.nextInt(5)) {
            case 0 -> files.files().get(inLog.file()).truncate(inLog.offset());
            case 1 -> files.files().computeIfPresent(inLog.file(), this::asEarlier);
            default -> harm(files, inLog, simulator.pick(List.of(Harm.values())), 1 << random.nextInt(3));
        }
        SimFile syncedTo = files.files().get(SYNCED_TO);
        switch (random.nextInt(8)) {
            case 0 -> files.files().remove(SYNCED_TO);
            case 1 -> syncedTo.truncate(random.nextInt(syncedTo.size()) / 512 * 512);
            case 2 -> simulator.count("harm to the log alone");
            default -> harm(files, placeInCopy(), Harm.values()[random.nextInt(3)], 1 << random.nextInt(3));
        }
        count("harm to both files", opens(files, true));
    }

    private SimFile asEarlier(String name, SimFile now) {
        return earlier.copy().files().getOrDefault(name, now);
    }

    private record Place(String file, int offset, int bytesBeforeEnd) {}

    /** In or just before the last acknowledged entry that is long enough to be found. */
    private Place placeInLog() {
        int behind = 0;
        for (byte[] entry : entries.subList(0, acknowledged).reversed()) {
            behind += entry.length + 200;
            for (String name : folder.files().descendingKeySet()) {
                int at = name.endsWith(".log") && entry.length >= 8
                        ? folder.files().get(name).indexOf(entry)
                        : -1;
                if (at >= 0) {
                    int offset = Math.max(SEGMENT_HEADER_BYTES, at + random.nextInt(-100, entry.length));
                    return new Place(name, offset, behind + 100 + offset % BLOCK_BYTES);
                }
            }
        }
        return new Place(folder.files().firstKey(), SEGMENT_HEADER_BYTES, Integer.MAX_VALUE);
    }

    /** Mostly where the last batches wrote. */
    private Place placeInCopy() {
        SimFile now = folder.files().get(SYNCED_TO);
        SimFile before = earlier.files().get(SYNCED_TO);
        int offset = random.nextInt(now.size());
        for (int tries = 0; tries < 20 && now.read(offset, 1).equals(before.read(offset, 1)); tries++) {
            offset = random.nextInt(now.size());
        }
        return new Place(SYNCED_TO, offset, 0);
    }

    private int copiedBytes() {
        return entries.subList(Math.max(0, acknowledged - copiedBatches), acknowledged).stream()
                .mapToInt(entry -> entry.length)
                .sum();
    }

    private void harm(SimFolder files, Place place, Harm harm, int blocks) {
        SimFile file = files.files().get(place.file());
        int block = place.offset() / BLOCK_BYTES * BLOCK_BYTES;
        // A bad header always costs the node.
        int from = place.file().equals(SYNCED_TO) ? block : Math.max(block, SEGMENT_HEADER_BYTES);
        byte[] bytes = new byte[block + blocks * BLOCK_BYTES - from];
        switch (harm) {
            case FLIPPED -> {
                file.flipBit(place.offset(), random.nextInt(8));
                return;
            }
            case GARBLED -> random.nextBytes(bytes);
            case LOST_WRITE ->
                ByteBuffer.wrap(bytes)
                        .put(asEarlier(place.file(), new SimFile()).read(from, bytes.length));
            case WIPED -> {}
        }
        overwrite(file, from, bytes);
    }

    private static void overwrite(SimFile file, int offset, byte[] bytes) {
        if (offset < file.size()) {
            file.write(offset, ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, file.size() - offset)));
            file.sync();
        }
    }

    /** A log that opens must have every acknowledged entry that it has not dropped. */
    private boolean opens(SimFolder files, boolean harmed) {
        try {
            Wal wal = open(files);
            RaftLog log = wal.log(1);
            assertThat(log.lastIndex()).as("the last entry").isBetween((long) acknowledged, (long) entries.size());
            assertThat(harmed || wal.skippedDamage() == null)
                    .as("no damage is seen after a power cut")
                    .isTrue();
            for (long index = Math.max(log.baseIndex() + 1, log.lastIndex() - 3); index <= log.lastIndex(); index++) {
                assertThat(Arrays.equals(read(log, index), entries.get((int) index - 1)))
                        .as("entry %d is right", index)
                        .isTrue();
            }
            return true;
        } catch (DamagedLogException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            process.kill();
        }
    }

    private byte[] read(RaftLog log, long index) {
        simulator.await(
                "a load",
                PATIENCE,
                () -> !log.entries(index, index, 1, () -> {}).isEmpty());
        return log.entries(index, index, 1, () -> {}).getFirst().payload();
    }

    private void count(String harm, boolean opened) {
        simulator.count(harm + (copies ? ", with a copy: " : ", with notes: ") + (opened ? "opened" : "refused"));
    }

    private byte[] randomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
