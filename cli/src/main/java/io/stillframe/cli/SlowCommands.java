package io.stillframe.cli;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.slow.Diagnosis;
import io.stillframe.slow.SlowCalls;
import io.stillframe.slow.SlowRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that ask every node about its requests. */
final class SlowCommands {
    private SlowCommands() {}

    @Command(
            name = "why-slow",
            description = "Say what the slowest requests waited for, and how much of that backups caused.")
    static final class WhySlow extends Survey {
        private static final int SLOWEST_SHOWN = 3;

        @Option(
                names = "--since",
                paramLabel = "AGE",
                defaultValue = "5m",
                description = "How far to look back, from 1s to 1d. Default: ${DEFAULT-VALUE}.")
        Duration since;

        @Override
        void run() {
            if (since.toSeconds() < 1 || since.compareTo(Diagnosis.SINCE_MAX) > 0) {
                throw badUsage("--since must be from 1s to 1d, which is as long as nodes keep their records.");
            }
            Diagnosis found = ask(new SlowCalls.WhySlow(since.toNanos()));
            answer(found, () -> describe(found) + missing(found.unasked()));
        }

        private static String describe(Diagnosis found) {
            String period = "in the last " + Text.seconds((long) found.seconds());
            if (found.causes().isEmpty()) {
                return "None of the %s requests %s was slow.".formatted(Text.count(found.requests()), period);
            }
            Table causes = new Table("CAUSE", "SHARE", "DETAIL");
            found.causes().forEach(each -> causes.row(each.cause(), Text.percent(each.share()), each.detail()));
            Table slowest = new Table("BEGAN", "NODE", "KIND", "MS", "STAGES", "KEY");
            found.slowest().stream()
                    .limit(SLOWEST_SHOWN)
                    .forEach(each -> slowest.row(
                            each.time(),
                            each.node(),
                            each.kind(),
                            Text.decimal(each.millis()),
                            stagesOf(each),
                            each.key()));
            return "The slowest %s of %s requests %s took %s ms on average.\nBackups caused %s of their time.\n\n%s\n\n%s"
                    .formatted(
                            Text.count(found.slowRequests()),
                            Text.count(found.requests()),
                            period,
                            Text.decimal(found.slowMeanMillis()),
                            Text.percent(found.backupShare()),
                            causes,
                            slowest);
        }

        /** Those with a tenth of its time. */
        private static String stagesOf(SlowRequest request) {
            return request.stages().entrySet().stream()
                    .filter(stage -> stage.getValue() >= request.millis() / 10)
                    .map(stage -> stage.getKey() + " " + Text.decimal(stage.getValue()))
                    .collect(Collectors.joining(", "));
        }
    }

    @Command(name = "top", description = "List what is busiest.", subcommands = TopKeys.class)
    static final class Top extends Helpful {}

    @Command(name = "keys", description = "List the busiest keys of the last five seconds.")
    static final class TopKeys extends Survey {
        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "20",
                description = "List at most so many. Default: ${DEFAULT-VALUE}.")
        int limit;

        @Override
        void run() {
            if (limit < 1) {
                throw badUsage("--limit must be at least 1.");
            }
            SlowCalls.BusyKeys all = ask(new SlowCalls.TopKeys());
            SlowCalls.BusyKeys shown =
                    new SlowCalls.BusyKeys(all.keys().stream().limit(limit).toList(), all.unasked());
            Table table = new Table("REQUESTS/S", "KEY");
            shown.keys().forEach(each -> table.row(Text.decimal(each.requestsPerSecond()), each.key()));
            answer(shown, () -> (shown.keys().isEmpty() ? "No key stands out." : table) + missing(shown.unasked()));
        }
    }

    abstract static class Survey extends ClusterAction {
        /** The node at the given address may be of the previous release, which lacks the call. */
        final <R> R ask(Call<R> call) {
            try {
                return cluster().callBriefly(call);
            } catch (StillframeException refusal) {
                if (refusal.code() != ErrorCode.UNAVAILABLE
                        || !refusal.getMessage().contains(call.getClass().getSimpleName())) {
                    throw refusal;
                }
                try (Remote upgraded = new Remote(upgradedNodes(refusal), certs)) {
                    return upgraded.call(call);
                }
            }
        }

        private List<String> upgradedNodes(StillframeException refusal) {
            List<NodeStatus> nodes;
            try {
                nodes = cluster().callBriefly(new Admin.ListNodes()).nodes();
            } catch (StillframeException unlisted) {
                throw new Failure(refusal.getMessage() + ". Give --addr a node that has been upgraded.");
            }
            List<String> addresses = nodes.stream()
                    .filter(node -> node.version() != null && !Release.isBefore(node.version(), Release.V0_8_0))
                    .map(NodeStatus::addr)
                    .toList();
            if (addresses.isEmpty()) {
                throw new Failure("no node that is up has been upgraded, and nodes of 0.7.1 keep no such record.");
            }
            return addresses;
        }

        static String missing(List<SlowCalls.Unasked> unasked) {
            return unasked.stream()
                    .map(each -> "\nNode " + each.node() + " could not be asked, so its requests are missing: "
                            + each.reason())
                    .collect(Collectors.joining("", unasked.isEmpty() ? "" : "\n", ""));
        }
    }
}
