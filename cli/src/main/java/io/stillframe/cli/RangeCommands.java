package io.stillframe.cli;

import io.stillframe.audit.DifferingReplicas;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Admin.RangeList;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "range",
        description = "Show, split, merge, move and repair key ranges.",
        subcommands = {
            RangeCommands.ListRanges.class,
            RangeCommands.Split.class,
            RangeCommands.Merge.class,
            RangeCommands.MoveLease.class,
            RangeCommands.Trust.class,
            RepairCommand.class
        })
final class RangeCommands extends Helpful {
    /** A command that answers with the ranges that it concerns. */
    abstract static class OnRanges extends ClusterAction {
        abstract Call<RangeList> request();

        @Override
        final void run() {
            List<Admin.RangeInfo> ranges = allPages(cluster(), request());
            answer(Map.of("ranges", ranges), () -> table(ranges));
        }
    }

    @Command(name = "list", description = "List the ranges in key order.")
    static final class ListRanges extends OnRanges {
        @Override
        Call<RangeList> request() {
            return new Admin.ListRanges();
        }
    }

    @Command(name = "split", description = "Make each KEY start a range. Automatic merges leave the boundary alone.")
    static final class Split extends OnRanges {
        @Parameters(arity = "1..*", paramLabel = "KEY", description = Arguments.KEY_HELP)
        List<Key> keys;

        @Override
        Call<RangeList> request() {
            return new Admin.SplitRanges(keys);
        }
    }

    @Command(name = "merge", description = "Remove the boundary at KEY.")
    static final class Merge extends OnRanges {
        @Parameters(paramLabel = "KEY", description = Arguments.KEY_HELP)
        Key key;

        @Override
        Call<RangeList> request() {
            return new Admin.MergeRanges(key);
        }
    }

    @Command(name = "move-lease", description = "Move the lease of the range that holds KEY.")
    static final class MoveLease extends OnRanges {
        @Parameters(paramLabel = "KEY", description = Arguments.KEY_HELP)
        Key key;

        @Option(names = "--to", required = true, paramLabel = "NODE", description = "The new leader's id.")
        int node;

        @Override
        Call<RangeList> request() {
            return new Admin.MoveLease(key, node);
        }
    }

    @Command(
            name = "trust",
            description = "Choose the right replica of a range whose replicas differ with no majority. The others are"
                    + " thrown away and copied again from it.")
    static final class Trust extends ClusterAction {
        @Parameters(paramLabel = "RANGE", arity = "0..1", description = "The range's id, as `status` gives it.")
        @Nullable
        Long range;

        @Option(
                names = "--uncompared",
                description =
                        "In place of RANGE: all ranges that the node cannot copy, since no other replica can confirm them.")
        boolean uncompared;

        @Option(
                names = "--node",
                required = true,
                paramLabel = "NODE",
                description = "The node whose replica is right.")
        int node;

        @Override
        void run() {
            if (uncompared == (range != null)) {
                throw badUsage("give either RANGE or --uncompared.");
            }
            if (range == null) {
                List<Long> ranges = cluster()
                        .call(new DifferingReplicas.TrustUncompared(node))
                        .ranges();
                answer(
                        new TreeMap<>(Map.of("ranges", ranges, "trusted", node)),
                        () -> ranges.isEmpty()
                                ? "No range on node %d waits for that.".formatted(node)
                                : "Ranges %s are copied from node %d as they are.".formatted(ranges, node));
                return;
            }
            cluster().call(new DifferingReplicas.TrustReplica(range, node));
            answer(
                    new TreeMap<>(Map.of("range", range, "trusted", node)),
                    () -> "Range %d goes on from node %d's replica.".formatted(range, node));
        }
    }

    static List<Admin.RangeInfo> allPages(Remote cluster, Call<RangeList> first) {
        RangeList page = cluster.call(first);
        List<Admin.RangeInfo> ranges = new ArrayList<>(page.ranges());
        while (page.next() != null) {
            page = cluster.call(new Admin.ListRanges(page.next()));
            ranges.addAll(page.ranges());
        }
        return ranges;
    }

    private static String table(List<Admin.RangeInfo> ranges) {
        Table table = new Table("RANGE", "START", "END", "LEADER", "REPLICAS", "SIZE", "REQ/S");
        for (Admin.RangeInfo range : ranges) {
            table.row(
                    range.id(),
                    range.start().isEmpty() ? "(first)" : range.start(),
                    range.end().isEmpty() ? "(last)" : range.end(),
                    range.leader() == RangeDescriptor.NO_NODE ? null : range.leader(),
                    Text.list(range.replicas())
                            + (range.learners().isEmpty() ? "" : " +" + Text.list(range.learners())),
                    Text.bytes(range.bytes()),
                    Text.count(range.requestsPerSecond()));
        }
        return table.toString();
    }
}
