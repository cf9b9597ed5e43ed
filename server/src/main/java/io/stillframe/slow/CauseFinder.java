package io.stillframe.slow;

import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the nodes' waits to their causes, which may be on other nodes, and finds the backups' share. It is used once. */
final class CauseFinder {
    private static final int PLACES_MAX = 3;

    /** Smaller causes, places and remarks are left out. */
    private static final double SHARE_MIN = 0.005;

    private static final double MENTIONED_MIN = 0.1;

    private final Map<Integer, SlowCalls.NodeWaits> nodes;
    private final Jobs jobs;
    private final Map<Cause, Account> accounts = new EnumMap<>(Cause.class);
    private double unusualNanos;

    /** The periods with one number, and the machines in them. */
    private record Period(Map<Integer, SlowCalls.Period> ofNodes, Map<Integer, Machine> machines) {
        Machine machineOf(int node) {
            return Objects.requireNonNull(machines.get(node));
        }

        double meanWaitForFollowers(int node) {
            SlowCalls.Period own = Objects.requireNonNull(ofNodes.get(node));
            double nanos = 0;
            for (SlowCalls.Waited waited : own.waits()) {
                nanos += waited.item().reason().isForFollowers() ? waited.nanos() : 0;
            }
            return Math.max(1, nanos / Math.max(1, own.slowRequests()));
        }
    }

    private record Spot(int node, @Nullable Key key, List<Integer> followers) {}

    private record NodeWait(int node, SlowCalls.Waited waited) {}

    private static final class Account {
        final Map<Spot, Double> places = new HashMap<>();
        final Map<String, Double> remarks = new HashMap<>();
        double nanos;
        double backupNanos;
    }

    CauseFinder(Map<Integer, SlowCalls.NodeWaits> nodes, Jobs jobs) {
        this.nodes = nodes;
        this.jobs = jobs;
    }

    Diagnosis diagnose(long[] counts, List<SlowCalls.Unasked> unasked) {
        Map<Long, Map<Integer, SlowCalls.Period>> periods = new TreeMap<>();
        nodes.forEach((node, waits) -> waits.periods()
                .forEach(period -> periods.computeIfAbsent(period.number(), _ -> new TreeMap<>())
                        .put(node, period)));
        periods.values().forEach(ofNodes -> judge(new Period(ofNodes, machinesIn(ofNodes))));
        double nanos =
                accounts.values().stream().mapToDouble(account -> account.nanos).sum();
        double backupNanos = accounts.values().stream()
                .mapToDouble(account -> account.backupNanos)
                .sum();
        double slowRequests = Grades.Cut.among(counts).count(counts);
        return new Diagnosis(
                Math.round(nodes.values().stream()
                                .mapToLong(CauseFinder::recordedNanos)
                                .max()
                                .orElse(0)
                        / 1e9),
                Arrays.stream(counts).sum(),
                Math.round(slowRequests),
                SlowRequest.millisOf(nanos / Math.max(1, slowRequests)),
                accounts.entrySet().stream()
                        .filter(account -> account.getValue().nanos > SHARE_MIN * nanos)
                        .sorted(Comparator.comparingDouble(account -> -account.getValue().nanos))
                        .map(account -> finding(account.getKey(), account.getValue(), nanos))
                        .toList(),
                jobs.includeBackups() ? share(Math.min(backupNanos, unusualNanos), nanos) : 0,
                jobs.names(),
                SlowRequest.slowestOf(
                        nodes.values().stream().flatMap(node -> node.slowest().stream()), Diagnosis.SLOWEST_MAX),
                unasked);
    }

    private static long recordedNanos(SlowCalls.NodeWaits node) {
        return node.periods().stream()
                .mapToLong(period -> period.usage().get(Usage.Figure.NANOS))
                .sum();
    }

    private Map<Integer, Machine> machinesIn(Map<Integer, SlowCalls.Period> ofNodes) {
        Map<Integer, Machine> machines = new HashMap<>();
        ofNodes.forEach((node, period) -> machines.put(
                node,
                Machine.of(
                        period,
                        sharing(node, Probe.Hardware::cores, ofNodes),
                        sharing(node, Probe.Hardware::disk, ofNodes))));
        return machines;
    }

    private List<SlowCalls.Period> sharing(
            int node, Function<Probe.Hardware, String> part, Map<Integer, SlowCalls.Period> ofNodes) {
        Function<Integer, String> partOf =
                id -> part.apply(Objects.requireNonNull(nodes.get(id)).hardware());
        return ofNodes.entrySet().stream()
                .filter(other -> partOf.apply(other.getKey()).equals(partOf.apply(node)))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void judge(Period period) {
        List<NodeWait> waits = new ArrayList<>();
        period.ofNodes().forEach((node, ofNode) -> {
            unusualNanos += ofNode.unusualNanos();
            ofNode.waits().forEach(waited -> waits.add(new NodeWait(node, waited)));
        });
        List<NodeWait> ofPrepares = waits.stream()
                .filter(wait -> wait.waited().item().kind() == Kind.PREPARE)
                .toList();
        for (NodeWait wait : waits) {
            Slot.Item item = wait.waited().item();
            if (item.kind() == Kind.PREPARE) {
                continue;
            }
            List<NodeWait> behind = switch (item.reason()) {
                case VOTES -> ofPrepares;
                case EARLIER_WRITES ->
                    waits.stream()
                            .filter(other -> other.node() == wait.node()
                                    && isOfLoggedWrite(other.waited().item()))
                            .toList();
                default -> List.of();
            };
            double all =
                    behind.stream().mapToDouble(each -> each.waited().nanos()).sum();
            if (all == 0) {
                charge(period, wait.node(), item, wait.waited().nanos());
            } else {
                behind.forEach(each -> charge(
                        period,
                        each.node(),
                        each.waited().item(),
                        wait.waited().nanos() * each.waited().nanos() / all));
            }
        }
    }

    private static boolean isOfLoggedWrite(Slot.Item item) {
        return item.kind() == Kind.WRITE && item.reason() != Wait.ARRIVAL && item.reason() != Wait.VOTES;
    }

    private void charge(Period period, int node, Slot.Item item, double nanos) {
        Machine machine = period.machineOf(node);
        Spot spot = new Spot(node, item.key(), item.followers());
        switch (item.reason()) {
            case NO_CORE -> chargeCores(node, machine, nanos);
            case FOLLOWERS, FOLLOWERS_LOGS -> chargeFollowers(period, spot, item.reason(), nanos);
            case COLLECTOR -> add(item.reason(), spot, nanos, machine.backupsGarbage());
            case LOG, COLD_READ, SCAN -> add(item.reason(), spot, nanos, machine.backupsDisk());
            default -> add(item.reason(), spot, nanos, 0);
        }
    }

    /** The quickest follower is enough for a majority of three. It can have lost no more than one wait for a core. */
    private void chargeFollowers(Period period, Spot spot, Wait wait, double nanos) {
        Integer quickest = spot.followers().stream()
                .filter(period.machines()::containsKey)
                .min(Comparator.comparingDouble(
                        follower -> period.machineOf(follower).withoutCore()))
                .orElse(null);
        if (quickest == null) {
            add(wait, spot, nanos, 0);
            return;
        }
        Machine machine = period.machineOf(quickest);
        double starved =
                Math.min(machine.withoutCore(), machine.longestWaitNanos() / period.meanWaitForFollowers(spot.node()));
        chargeCores(quickest, machine, nanos * starved);
        add(wait, spot, nanos * (1 - starved), wait == Wait.FOLLOWERS_LOGS ? machine.backupsDisk() : 0);
    }

    private void chargeCores(int node, Machine machine, double nanos) {
        Spot spot = new Spot(node, null, List.of());
        machine.cores().forEach((taker, share) -> {
            switch (taker) {
                case BACKUPS -> add(Cause.CORE, spot, "the CPU went to " + jobs.describe(), nanos * share, 1);
                case COLLECTOR ->
                    add(
                            Cause.COLLECTOR,
                            spot,
                            "the garbage collector took the cores",
                            nanos * share,
                            machine.backupsGarbage());
                case UPKEEP ->
                    add(
                            Cause.CORE,
                            spot,
                            "the CPU went to flushes, compactions, compilers and other upkeep",
                            nanos * share,
                            0);
                case REQUESTS -> add(Cause.CORE, spot, "the CPU went to other requests", nanos * share, 0);
                case OTHER_PROCESSES -> add(Cause.CORE, spot, "the CPU went to other processes", nanos * share, 0);
            }
        });
    }

    private void add(Wait wait, Spot spot, double nanos, double backupShare) {
        String remark = remarkOn(wait);
        add(wait.cause, spot, remark, nanos * (1 - backupShare), 0);
        add(wait.cause, spot, remark + ", under the load of " + jobs.describe(), nanos * backupShare, 1);
    }

    private void add(Cause cause, Spot spot, String remark, double nanos, double backupShare) {
        Account account = accounts.computeIfAbsent(cause, _ -> new Account());
        account.nanos += nanos;
        account.backupNanos += nanos * backupShare;
        account.places.merge(spot, nanos, Double::sum);
        account.remarks.merge(remark, nanos, Double::sum);
    }

    private static String remarkOn(Wait wait) {
        return switch (wait) {
            case NO_CORE -> "no core was free";
            case PAUSED -> "the process or its machine was paused";
            case BUSY_LOOP -> "its loops were busy, or gathering a batch";
            case COLLECTOR -> "the heap was full, or the garbage collector paused the node";
            case LOG -> "the log's sync to the disk";
            case FOLLOWERS -> "the round trip to a follower";
            case FOLLOWERS_LOGS -> "a follower's log, and the round trip";
            case KEY -> "transactions held it";
            case KEY_IN_GATEWAY -> "commands waited for it in the Redis gateway";
            case GATEWAY -> "commands waited in the Redis gateway for a leader to take them";
            case COLD_READ -> "reading keys from the disk";
            case STORE -> "applying writes, and any wait for flushes";
            case SCAN -> "reading the pages of scans";
            case LEASE -> "an election, a change to the range, or a full disk";
            case ARRIVAL -> "the network, the client, or earlier attempts";
            case VOTES -> "the votes of a transaction's other ranges";
            case EARLIER_WRITES -> "reads waited for its writes";
        };
    }

    private static Diagnosis.Finding finding(Cause cause, Account account, double allNanos) {
        List<Map.Entry<String, Double>> remarks = largest(account.remarks);
        return new Diagnosis.Finding(
                cause,
                share(account.nanos, allNanos),
                largest(account.places).stream()
                        .map(place -> new Diagnosis.Place(
                                place.getKey().node(),
                                place.getKey().key(),
                                place.getKey().followers(),
                                share(place.getValue(), allNanos)))
                        .toList(),
                remarks.stream()
                        .map(remark -> remark.getKey()
                                + (remarks.size() == 1 || account.nanos < MENTIONED_MIN * allNanos
                                        ? ""
                                        : " (" + Math.round(100 * remark.getValue() / allNanos) + "%)"))
                        .collect(Collectors.joining("; ")));
    }

    private static <T> List<Map.Entry<T, Double>> largest(Map<T, Double> nanos) {
        double most = nanos.values().stream().mapToDouble(each -> each).max().orElse(0);
        return nanos.entrySet().stream()
                .filter(entry -> entry.getValue() >= MENTIONED_MIN * most)
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue()))
                .limit(PLACES_MAX)
                .toList();
    }

    /** Rounded down, so that shares never add up to more than 1. */
    private static double share(double nanos, double allNanos) {
        return allNanos == 0 ? 0 : Math.floor(1000 * Math.min(1, nanos / allNanos)) / 1000;
    }
}
