package io.stillframe.archive.format;

import static io.stillframe.runtime.Invariants.check;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What readers, in any cluster, have asked a collection's owner to keep. A hold expires, since its reader may die. */
public final class ReaderHolds {
    /** The most that a reader asks for. Its outage may last this long, and one that is gone for good costs this much retention. */
    public static final Duration LIFETIME = Duration.ofDays(1);

    private static final int FORMAT = 1;
    private static final String SUFFIX = ".hold";

    /** Of the files that pin backups. Version 0.7.1 takes them for holds that it cannot read, and so deletes nothing. */
    public static final String PIN_SUFFIX = ".pin" + SUFFIX;

    /** The same for the file that goes with each borrowed full. */
    private static final String LOAN_SUFFIX = ".loan" + SUFFIX;

    /** Above that of a reader's hold. */
    private record LoanSign(int format, String id) {}

    /** Keeps what a restore of the cluster's backups to {@code from} or later needs. */
    public record Hold(
            int format,
            String reader,
            String clusterId,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long from,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long expiresAt) {}

    private final Destination destination;

    public ReaderHolds(Destination destination) {
        this.destination = destination;
    }

    public void put(String reader, String clusterId, long from, long expiresAt) {
        destination.put(
                nameOf(reader), List.of(CheckedJson.encode(new Hold(FORMAT, reader, clusterId, from, expiresAt))));
    }

    public void release(String reader) {
        destination.delete(List.of(nameOf(reader)));
    }

    /** Keeps version 0.7.1, which knows nothing of what a borrowed full needs, from deleting anything. It does nothing for other backups. */
    public void signLoan(Backup backup) {
        if (backup.borrows()) {
            destination.putIfAbsent(
                    loanSignOf(backup.id()),
                    CheckedJson.encode(new LoanSign(FORMAT + 1, backup.id())),
                    Layout.IDENTITY);
        }
    }

    public static String loanSignOf(String backupId) {
        return Layout.HOLDS + "/" + backupId + LOAN_SUFFIX;
    }

    /** Ends the reader's hold, if it has one, without the right to delete. */
    public void expire(String reader) {
        Hold hold = CheckedJson.read(destination, nameOf(reader), FORMAT, Hold.class);
        if (hold != null && hold.expiresAt() > 0) {
            put(reader, hold.clusterId(), hold.from(), 0);
        }
    }

    /** The live hold on the cluster's backups that reaches back furthest. */
    public Optional<Hold> oldest(String clusterId, long now) {
        return live(now).stream()
                .filter(hold -> hold.clusterId().equals(clusterId))
                .min(Comparator.comparingLong(Hold::from));
    }

    public List<Hold> live(long now) {
        return destination.list(Layout.HOLDS).stream()
                .filter(name -> name.endsWith(SUFFIX) && !name.endsWith(PIN_SUFFIX) && !name.endsWith(LOAN_SUFFIX))
                .map(name -> Layout.HOLDS + "/" + name)
                .map(name -> Downloads.present(name, () -> CheckedJson.read(destination, name, FORMAT, Hold.class)))
                .filter(Objects::nonNull)
                .filter(hold -> hold.expiresAt() > now)
                .toList();
    }

    public static String nameOf(String reader) {
        check(Layout.isId(reader), "a reader's name has only letters, digits, '-' and '_'");
        return Layout.HOLDS + "/" + reader + SUFFIX;
    }
}
