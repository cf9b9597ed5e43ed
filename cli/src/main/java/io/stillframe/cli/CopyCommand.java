package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.archive.Archive;
import io.stillframe.archive.KeyChange;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.KeySource;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.Timestamps;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "copy", description = "Bring a second collection up to date. Needs no cluster.")
final class CopyCommand extends BackupCommands.OnCollection {
    private static final long STEP_BYTES_MAX = 64 << 20;
    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
    private static final Duration NEWS_PERIOD = Duration.ofSeconds(10);
    private static final String TIER_HELP = "Beyond --keep, keep the newest full of each of the last N ";

    /** @param asOf the copy's newest moment; null if it has none */
    private record Result(
            @Timestamp @Nullable Long asOf, int backups, long bytes, int deleted, List<String> problems) {}

    @Parameters(index = "1", paramLabel = "DEST", description = "The copy: a directory, or s3://BUCKET/PREFIX.")
    String destination;

    @Option(names = "--follow", description = "Go on copying new backups, until stopped.")
    boolean follow;

    @Option(
            names = "--rate",
            paramLabel = "SIZE",
            converter = Rate.class,
            description = "The most bytes to copy a second, such as 50MiB.")
    long rate = Long.MAX_VALUE;

    @Option(
            names = "--keep",
            paramLabel = "AGE",
            converter = Keep.class,
            description =
                    "Delete the copy's backups that no restore to the last AGE needs. Default: all, which deletes none.")
    long keepNanos;

    @Option(names = "--keep-daily", paramLabel = "N", description = TIER_HELP + "days.")
    int daily;

    @Option(names = "--keep-weekly", paramLabel = "N", description = TIER_HELP + "weeks.")
    int weekly;

    @Option(names = "--keep-monthly", paramLabel = "N", description = TIER_HELP + "months.")
    int monthly;

    @Option(names = "--keep-yearly", paramLabel = "N", description = TIER_HELP + "years.")
    int yearly;

    @Mixin
    AccountLog accountLog;

    private final long startedAt = Moment.nanosOf(Instant.now());
    private int backups;
    private long bytes;
    private int deleted;
    private boolean warnedOfRules;
    private List<String> troubles = List.of();
    private long newsAtNanos = System.nanoTime();

    static final class Rate implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) throws Exception {
            return new PaceOptions.AtMost().convert(text).bytesPerSecondMax();
        }
    }

    static final class Keep implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) throws Exception {
            return Arguments.checked(ScheduleOption::keepNanos).convert(text);
        }
    }

    /** Prunes only what has been logged. */
    private final class Logged implements Sanction {
        private static final int IDS_PER_EVENT = 40;

        @Override
        public void announce(List<String> ids) {
            eventsOf(ids)
                    .flatMap(start -> accountLog.save(start).stream())
                    .findFirst()
                    .ifPresent(problem -> {
                        throw ArchiveException.refused("this command " + problem + ". Give --audit-log");
                    });
            news("Deleting from the copy: " + String.join(", ", ids) + ".");
        }

        @Override
        public void onEnded(List<String> ids, @Nullable RuntimeException failure) {
            deleted += failure == null ? ids.size() : 0;
            eventsOf(ids)
                    .flatMap(start -> accountLog.save(start.ended(failure)).stream())
                    .forEach(warning -> note("This command " + warning));
        }

        private Stream<AuditEvent> eventsOf(List<String> ids) {
            return ids.stream()
                    .gather(Gatherers.windowFixed(IDS_PER_EVENT))
                    .map(some -> AuditEvent.deletion(AuditedAction.WHO, AuditedAction.FROM, destination, some));
        }
    }

    @Override
    void run(Archive given) throws InterruptedException {
        CopyRetention retention = new CopyRetention(keepNanos, new Tiers(daily, weekly, monthly, yearly));
        retention.requireSensible("--keep");
        EncryptionKey key = collection.key();
        for (boolean first = true; ; first = false) {
            try (Archive source = KeyFileOption.open(collection.uri(), key);
                    Archive copy = KeyFileOption.open(destination, key)) {
                Copier copier = new Copier(source, copy, retention, 0);
                if (first) {
                    retention.requireSensibleFor(source);
                    copier.begin(new SecureRandom());
                }
                if (!follow) {

                    finish(source, catchUp(copier));
                    return;
                }
                if (first) {
                    note("Copying to " + destination + " until stopped.");
                }
                key = followUntilKeyChanges(source, copier);
            }
        }
    }

    private Copier.Progress catchUp(Copier copier) throws InterruptedException {
        Copier.Progress progress;
        do {
            progress = step(copier);
        } while (progress.more());
        return progress;
    }

    private void finish(Archive source, Copier.Progress progress) {
        Long asOf = progress.asOf() == 0 ? null : progress.asOf();
        answer(
                new Result(asOf, backups, bytes, deleted, progress.problems()),
                () -> new Table()
                        .field("Copied", Text.count(backups) + " backups, " + Text.bytes(bytes))
                        .field("Deleted", deleted == 0 ? null : Text.count(deleted) + " backups")
                        .field("Newest moment", asOf == null ? "none" : Timestamps.format(asOf))
                        .toString());
        if (!progress.problems().isEmpty()) {
            throw new Failure("the copy is not complete:\n  " + String.join("\n  ", progress.problems()));
        }
        List<String> unlisted = source.beyondTheLog();
        if (!unlisted.isEmpty()) {
            note("Warning: the source's log lacks the newest backups, up to " + unlisted.getLast() + ", so the copy"
                    + " does too. Unless they are just being completed, run `backup reindex` on the source.");
        }
    }

    /** Rides out outages, and gives the collection's new key once this machine has it. */
    private EncryptionKey followUntilKeyChanges(Archive source, Copier copier) throws InterruptedException {
        KeySource keys = collection.source();
        while (true) {
            boolean more = false;
            try {
                Copier.Progress progress = step(copier);
                more = progress.more() && (progress.problems().isEmpty() || progress.bytes() > 0);
                KeyChange change = progress.problems().isEmpty()
                        ? null
                        : source.ownership().keyChange(keys::read).orElse(null);
                if (change != null && change.atHand() && change.keyFile() != null) {
                    return keys.read(change.keyFile());
                }
                warnOf(progress.problems());
            } catch (ArchiveException failure) {
                if (!failure.mayPass()) {
                    throw failure;
                }
                warnOf(List.of(String.valueOf(failure.getMessage())));
            }
            if (!more) {
                Thread.sleep(IDLE_PAUSE);
            }
        }
    }

    private Copier.Progress step(Copier copier) throws InterruptedException {
        long startNanos = System.nanoTime();
        // A single run tries a backup that fails only once, and so ends.
        long now = follow ? Moment.nanosOf(Instant.now()) : startedAt;
        Copier.Progress progress = copier.step(Math.min(rate, STEP_BYTES_MAX), now, null, new Logged());
        if (progress.whyFilesMayBeLost() != null && !warnedOfRules) {
            warnedOfRules = true;
            news("Warning: the copy may lose backups: " + progress.whyFilesMayBeLost() + ".");
        }
        backups += progress.listed().size();
        bytes += progress.bytes();
        if (follow) {
            progress.listed().stream().filter(id -> !RoundId.isRound(id)).forEach(id -> news("Copied " + id + "."));
        } else if (System.nanoTime() - newsAtNanos > NEWS_PERIOD.toNanos()) {
            news("So far " + Text.count(backups) + " backups, " + Text.bytes(bytes) + ".");
        }
        TimeUnit.NANOSECONDS.sleep((long) (progress.bytes() * 1e9 / rate) - (System.nanoTime() - startNanos));
        return progress;
    }

    private void warnOf(List<String> problems) {
        if (!problems.isEmpty() && (troubles.isEmpty() || !problems.getFirst().equals(troubles.getFirst()))) {
            news("Warning: " + problems.getFirst() + ".");
        }
        troubles = problems;
    }

    private void news(String text) {
        newsAtNanos = System.nanoTime();
        note(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + text);
    }
}
