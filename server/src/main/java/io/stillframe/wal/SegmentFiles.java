package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes, recycles and deletes segment files, on one thread at a time. Files are filled before use, so that syncing a
 * batch changes no file-system metadata.
 */
final class SegmentFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

    private static final Pattern NAME = Pattern.compile("[0-9]{12}\\.log");
    private static final Pattern NAME_IN_OTHER_DIGITS = Pattern.compile("[\\p{Nd}&&[^0-9]]{12}\\.log");
    private static final String SPARE = "spare";

    /** Zeros are synced a little at a time, or they would queue up in front of a batch. */
    private static final ByteBuffer ZEROS = ByteBuffer.allocate(256 << 10);

    private final LogDirectory directory;
    private final LogDirectory.Writer writer;
    private final RandomGenerator random;
    private final long recycledBytesMax;
    private final EndMark endMark;
    private long nextSequence = 1;
    private boolean hasSpare;

    SegmentFiles(LogDirectory directory, RandomGenerator random, WalOptions options) {
        this.directory = directory;
        this.writer = directory.newWriter();
        this.random = random;
        this.recycledBytesMax = 2 * options.segmentBytesMax();
        this.endMark = new EndMark(directory);
    }

    /** The segments that exist, oldest first. */
    List<SegmentFile> openAll() throws IOException {
        // If only the process died, names that are not yet on disk are still visible.
        directory.sync();
        List<SegmentFile> files = new ArrayList<>();
        for (String name : directory.list().stream().sorted().toList()) {
            if (name.equals(SPARE)) {
                // A sync of its zeros may have failed, and then its blocks are not what they seem.
                directory.delete(SPARE);
                directory.sync();
            }
            if (NAME.matcher(name).matches()) {
                files.add(open(name));
            }
            endMark.find(name);
        }
        return files;
    }

    SegmentFile open(String name) throws IOException {
        return SegmentFile.open(directory, name);
    }

    /** The segments that a release up to 0.5.0 named in the digits of the machine's locale, oldest first. */
    List<String> namesInOtherDigits() throws IOException {
        return directory.list().stream()
                .filter(NAME_IN_OTHER_DIGITS.asMatchPredicate())
                .sorted(Comparator.comparingLong(SegmentFile::sequenceOf))
                .toList();
    }

    /** Gives such a segment its usual name. */
    SegmentFile adopt(String name) throws IOException {
        String usual = SegmentFile.name(SegmentFile.sequenceOf(name));
        directory.rename(name, usual);
        directory.sync();
        return open(usual);
    }

    void abandon(String name) throws IOException {
        LOG.warn(
                "{} in {} is left over from an earlier log. It is now *.abandoned, and may be deleted",
                name,
                directory);
        directory.rename(name, name + ".abandoned");
        directory.sync();
    }

    /** Checks that the log ends with the segment of this number, or 0, and deletes the unused files. */
    void endAt(long lastUsed, List<SegmentFile> unused, Wal.Past past) throws IOException {
        List<Long> found = unused.stream().map(SegmentFile::sequence).toList();
        long required = past == Wal.Past.ANY_RELEASE ? endMark.sequence() - 1 : endMark.sequence();
        for (long sequence = lastUsed + 1; sequence <= required; sequence++) {
            if (!found.contains(sequence)) {
                throw new DamagedLogException(SegmentFile.name(sequence) + " is missing");
            }
        }
        if (endMark.sequence() > lastUsed) {
            endMark.moveTo(lastUsed);
        }
        for (SegmentFile file : unused) {
            // A write to it may have failed, so it is not fit to be used again.
            remove(file, false);
        }
        nextSequence = lastUsed + 1;
    }

    SegmentFile prepare(long bytesMin) throws IOException {
        long sequence = nextSequence++;
        long salt = random.nextLong() | 1;
        LogDirectory.File file = directory.open(SPARE);
        for (long size = file.size(); size < bytesMin; size = file.size()) {
            writer.write(file, size, ZEROS.slice(0, (int) Math.min(ZEROS.limit(), bytesMin - size)));
            writer.sync();
        }
        writer.write(file, 0, SegmentFile.header(sequence, salt));
        writer.sync();
        directory.rename(SPARE, SegmentFile.name(sequence));
        directory.sync();
        hasSpare = false;
        endMark.moveTo(sequence);
        return new SegmentFile(sequence, salt, file.size(), file);
    }

    /**
     * Makes sure that bytes which an earlier process wrote are on disk. A sync is not enough: after one has failed,
     * Linux keeps the pages but marks them clean, so they can be read, and later syncs succeed without writing them
     * ({@code journal/failed-fsync.md}).
     */
    void writeAgain(SegmentFile segment, long offset, int length) throws IOException {
        LogDirectory.File file = segment.file();
        ByteBuffer bytes = file.read(offset, length);
        file.write(offset, bytes.duplicate());
        file.sync();
        directory.dropCached(segment.name());
        if (!file.read(offset, length).equals(bytes)) {
            throw new IOException("The disk did not keep the end of the log in " + directory
                    + ", which was never acknowledged. Check the disk, then start the node again.");
        }
    }

    void retire(SegmentFile segment) throws IOException {
        remove(segment, !hasSpare && segment.file().size() <= recycledBytesMax);
    }

    /** Each removal is synced before the next, so that a crash leaves no gap between segments. */
    private void remove(SegmentFile segment, boolean recycle) throws IOException {
        segment.file().close();
        if (recycle) {
            directory.rename(segment.name(), SPARE);
            hasSpare = true;
        } else {
            directory.delete(segment.name());
        }
        directory.sync();
    }
}
