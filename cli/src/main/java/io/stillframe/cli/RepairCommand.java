package io.stillframe.cli;

import io.stillframe.archive.destination.Destinations;
import io.stillframe.backup.api.RepairCalls.CutRestore;
import io.stillframe.backup.api.RepairCalls.CutTransaction;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description =
                "Bring back the ranges that lost their majority, from their survivors and the backups, and wait until they serve. The lost nodes are removed for good.")
final class RepairCommand extends ClusterAction {

    private static final int TRANSACTIONS_SHOWN_MAX = 20;
    private static final Duration PAUSE = Duration.ofMillis(200);

    @Option(
            names = "--lost",
            required = true,
            split = Arguments.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "ID",
            description = "The nodes that are gone. All others must be running.")
    List<Integer> lost;

    @Option(
            names = "--from",
            paramLabel = "URI",
            description = "The collection to read. Default: the schedules' newest.")
    @Nullable
    String from;

    @Mixin
    KeyFileOption keyFile;

    @Option(
            names = "--destroyed",
            description =
                    "Your word that the lost nodes will never run again. Without it, the repair waits until they have been silent for ten minutes.")
    boolean destroyed;

    @Option(
            names = "--without-backup",
            description =
                    "Use only the survivors, as when the collection is lost too. Schedules then go on from a new full.")
    boolean withoutBackup;

    @Option(
            names = "--accept-empty",
            description = "Let keys of which neither a replica nor a backup is left come back absent.")
    boolean acceptEmpty;

    @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
    boolean dryRun;

    @Override
    void run() throws InterruptedException {
        if (from != null && withoutBackup) {
            throw badUsage("give either --from or --without-backup.");
        }
        if (from == null && keyFile.isGiven()) {
            throw badUsage("--key-file and --key-command go with --from. A schedule has its own.");
        }
        RepairRanges request = new RepairRanges(
                        lost.stream().distinct().sorted().toList(),
                        from == null ? null : Destinations.normalize(from),
                        keyFile.keyFile(),
                        withoutBackup,
                        acceptEmpty,
                        destroyed,
                        false)
                .withStoppedBy(wallNanos())
                .withNamedUser(certs != null && Tls.load(certs).isOfNamedUser());
        RepairReport plan = cluster().callAnyNode(request.withDryRun(true));
        if (dryRun) {
            answer(plan, () -> plan.waitingFor() == null ? outcome(plan) : plan(plan));
            return;
        }
        if (plan.waitingFor() != null) {
            note(plan(plan));
        }
        RepairReport report = carryOut(request);
        answer(
                report,
                () -> plan.waitingFor() != null && report.spans().isEmpty()
                        ? withFindings("Every key serves, and no range had to be made anew.", report)
                        : outcome(report));
    }

    private RepairReport carryOut(RepairRanges first) throws InterruptedException {
        RepairRanges request = first;
        String told = null;
        while (true) {
            RepairReport report = step(request);
            if (report.waitingFor() == null) {
                return report;
            }
            if (!report.waitingFor().equals(told)) {
                told = report.waitingFor();
                note("Waiting " + (report.waitSeconds() > 0 ? Text.seconds(report.waitSeconds()) + " " : "") + "for "
                        + told + ".");
            }
            Thread.sleep(PAUSE);
            if (report.waitSeconds() > 0) {
                request = request.withStoppedBy(wallNanos());
            }
        }
    }

    private static long wallNanos() {
        return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
    }

    /** A step asks many nodes. If one fails it, the others may already have shut the lost nodes out. */
    private RepairReport step(RepairRanges request) {
        try {
            return cluster().callAnyNode(request);
        } catch (StillframeException e) {
            throw request.inDoubt(e.getMessage());
        }
    }

    private static String plan(RepairReport plan) {
        List<String> lines = new ArrayList<>(List.of("Plan: remove nodes " + Text.list(plan.lost()) + " for good"
                + (plan.waitSeconds() > 0
                        ? ", wait " + Text.seconds(plan.waitSeconds()) + " until they could no longer answer"
                        : "")
                + ", and repair " + plan.spans().size() + " spans."));
        if (!plan.spans().isEmpty()) {
            lines.add(table(plan.spans()));
        }
        return withFindings(String.join("\n", lines), plan);
    }

    private static String withFindings(String summary, RepairReport report) {
        return Stream.of(List.of(summary), restores(report.restores()), report.notes())
                .flatMap(List::stream)
                .collect(Collectors.joining("\n"));
    }

    private static String outcome(RepairReport report) {
        if (report.spans().isEmpty()) {
            return withFindings(
                    "No range has lost its majority with nodes " + Text.list(report.lost())
                            + ". 'node remove' forgets a dead node.",
                    report);
        }
        List<String> lines = new ArrayList<>(List.of(
                "Repaired " + report.spans().size()
                        + " spans. Their writes after EXACT THROUGH, up to LOST UNTIL, may be lost.",
                table(report.spans())));
        List<CutTransaction> cut = report.transactions();
        if (!cut.isEmpty()) {
            Table table = new Table("TIMESTAMP", "KEYS");
            cut.stream()
                    .limit(TRANSACTIONS_SHOWN_MAX)
                    .forEach(transaction -> table.row(
                            transaction.timestamp() == 0 ? null : transaction.timestamp(),
                            Text.list(transaction.keys())));
            lines.add(cut.size() + " transactions were unfinished, and may be cut in half"
                    + (cut.size() > TRANSACTIONS_SHOWN_MAX ? ". Repeat the command with --json to see all." : ":"));
            lines.add(table.toString());
        }
        return withFindings(String.join("\n", lines), report);
    }

    private static List<String> restores(List<CutRestore> cut) {
        if (cut.isEmpty()) {
            return List.of();
        }
        Table table = new Table("JOB", "START", "END");
        cut.forEach(restore -> table.row(
                restore.job() == CutRestore.UNKNOWN_JOB ? "unknown" : restore.job(),
                bound(restore.start(), "(first)"),
                bound(restore.end(), "(last)")));
        return List.of(
                "These restores or imports may keep only some of their rows. Run them again after the repair:",
                table.toString());
    }

    private static Object bound(Key key, String open) {
        return key.isEmpty() ? open : key;
    }

    private static String table(List<RepairedSpan> spans) {
        Table table = new Table("START", "END", "SOURCE", "NODE", "EXACT THROUGH", "LOST UNTIL", "OPENED AT");
        for (RepairedSpan span : spans) {
            table.row(
                    bound(span.start(), "(first)"),
                    bound(span.end(), "(last)"),
                    span.source(),
                    span.node(),
                    moment(span.exactThrough()),
                    span.lostUntil() == RepairedSpan.UNKNOWN ? "unknown" : moment(span.lostUntil()),
                    moment(span.openedAt()));
        }
        return table.toString();
    }

    private static @Nullable Instant moment(long timestamp) {
        return timestamp == 0 ? null : Timestamps.toInstant(timestamp);
    }
}
