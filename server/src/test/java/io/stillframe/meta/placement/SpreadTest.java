package io.stillframe.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plans for random clusters whose nodes come and go, and judges each move without the planner's own measures. */
class SpreadTest {
    private static final int SEEDS = Integer.getInteger("spread.seeds", 1_000);

    private enum Health {
        WELL,
        DOWN,
        /** Stopping, or not yet heard from by a new metadata leader. */
        UNREADY,
        NEARLY_FULL,
        /** Or full. */
        DRAINING,
        DEAD;

        boolean isAway() {
            return this == DOWN || this == UNREADY;
        }

        boolean isLeaving() {
            return this == DRAINING || this == DEAD;
        }
    }

    @Test
    void noMoveCostsAZoneOrReplacesANodeThatIsOnlyAway() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            new Run(seed, seen).play();
        }
        assertThat(seen).containsExactly("balance", "forced to fewer zones", "merge", "metadata", "repair");
    }

    private static final class Run {
        private final int seed;
        private final Set<String> seen;
        private final Random random;
        private final List<Integer> nodes;
        private final int[] zones;
        private final Health[] health;
        private final Directory directory = new Directory();
        private final Planner planner = new Planner(directory);
        private int factor;
        private long generation;

        Run(int seed, Set<String> seen) {
            this.seed = seed;
            this.seen = seen;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            nodes = IntStream.rangeClosed(1, random.nextInt(4, random.nextBoolean() ? 9 : 24))
                    .boxed()
                    .toList();
            zones = random.ints(nodes.size() + 1, 0, random.nextInt(1, 6)).toArray();
            health = new Health[nodes.size() + 1];
            factor = nodes.size() >= 5 && random.nextInt(3) == 0 ? 5 : 3;
            place(RangeDescriptor.META_ID, Span.ALL, false, anyNodes(3));
            int count = random.nextInt(4, 40);
            for (int i = 0; i < count; i++) {
                Span span = new Span(i == 0 ? Key.EMPTY : key(i), i == count - 1 ? Key.EMPTY : key(i + 1));
                // One too many is what an abandoned move leaves.
                int size = Math.min(nodes.size(), factor + (random.nextInt(6) == 0 ? 1 : 0));
                place(RangeDescriptor.META_ID + 1 + i, span, random.nextInt(4) > 0, anyNodes(size));
            }
        }

        void play() {
            for (int round = 0; round < 8; round++) {
                int lostZone = random.nextInt(8);
                for (int node : nodes) {
                    Health any = Health.values()[random.nextInt(Health.values().length)];
                    health[node] = zones[node] == lostZone ? Health.DOWN : random.nextInt(4) == 0 ? any : Health.WELL;
                }
                factor = nodes.size() >= 5 && random.nextInt(20) == 0 ? 8 - factor : factor;
                zones[random.nextInt(20) == 0 ? 1 : 0] = random.nextInt(4);
                pass();
            }
            nodes.forEach(node -> health[node] = Health.WELL);
            for (int passes = 0; pass() > 0; passes++) {
                assertThat(passes)
                        .as("passes of seed %d before it comes to rest", seed)
                        .isLessThan(60);
            }
            for (DirectoryEntry state : ranges()) {
                assertThat(zonesOf(state.voters()))
                        .as("zones of %s at rest, in seed %d", state.range(), seed)
                        .isEqualTo(Math.min(sizeOf(state), zonesOf(nodes)));
            }
        }

        private int pass() {
            Topology topology = new Topology(nodes.stream().map(this::node).toList());
            PlanningRound round = planner.round(topology, new Policy(factor, 1 << 20, 1 << 17, Duration.ZERO, true), 0);
            int moves = 0;
            for (DirectoryEntry listed : ranges()) {
                DirectoryEntry state = directory.get(listed.id());
                Move move = state == null ? null : round.plan(state, false);
                if (state == null || move == null) {
                    continue;
                }
                round.expect(state, move);
                RangeDescriptor range = state.range();
                if (move instanceof Move.Relocate(List<Integer> voters, boolean repair)) {
                    judge(state, voters, !range.holdsKeys() ? "metadata" : repair ? "repair" : "balance");
                    place(range.id(), range.span(), range.pinned(), voters);
                    moves++;
                } else if (move instanceof Move.MergeLeft(List<Integer> voters)) {
                    judge(state, voters, "merge");
                    DirectoryEntry left = directory.endingAt(range.span().start());
                    if (left != null) {
                        place(
                                left.id(),
                                left.span().withEnd(range.span().end()),
                                left.range().pinned(),
                                voters);
                    }
                    moves++;
                }
            }
            return moves;
        }

        private void judge(DirectoryEntry state, List<Integer> after, String kind) {
            seen.add(kind);
            List<Integer> before = state.voters();
            String what = "seed %d: %s from %s to %s".formatted(seed, kind, describe(before), describe(after));
            List<Integer> usable = only(
                    nodes, id -> !health[id].isLeaving() && (health[id] != Health.NEARLY_FULL || before.contains(id)));
            long zonesBefore = zonesOf(only(before, id -> health[id] != Health.DEAD));
            long zonesAfter = zonesOf(only(after, id -> health[id] != Health.DEAD));
            assertThat(zonesAfter)
                    .as(what)
                    .isGreaterThanOrEqualTo(Math.min(zonesBefore, Math.min(sizeOf(state), zonesOf(usable))));
            if (zonesAfter < zonesBefore) {
                seen.add("forced to fewer zones");
            }
            if (before.size() == sizeOf(state) && usable.containsAll(before) && survivesAnyZone(before)) {
                assertThat(survivesAnyZone(after)).as(what).isTrue();
            }
            for (int dropped : only(before, id -> !after.contains(id) && health[id].isAway())) {
                boolean sharedItsZone =
                        only(before, id -> zones[id] == zones[dropped]).size() > 1;
                boolean forZones = sharedItsZone && pairsInOneZone(after) < pairsInOneZone(before);
                assertThat(before.containsAll(after) || forZones).as(what).isTrue();
            }
        }

        private boolean survivesAnyZone(List<Integer> voters) {
            return voters.stream()
                    .allMatch(lost ->
                            2 * only(voters, id -> zones[id] != zones[lost]).size() > voters.size());
        }

        private long pairsInOneZone(List<Integer> voters) {
            return voters.stream()
                    .mapToLong(one -> only(voters, id -> id < one && zones[id] == zones[one])
                            .size())
                    .sum();
        }

        private int sizeOf(DirectoryEntry state) {
            boolean many = only(nodes, id -> !health[id].isLeaving()).size() >= 7;
            return many && !state.range().holdsKeys() ? 5 : factor;
        }

        private long zonesOf(List<Integer> some) {
            return some.stream().map(id -> zones[id]).distinct().count();
        }

        private List<String> describe(List<Integer> some) {
            return some.stream()
                    .map(id -> "%d in %d %s".formatted(id, zones[id], health[id]))
                    .toList();
        }

        private Topology.Node node(int id) {
            Health now = health[id];
            boolean cramped = now == Health.NEARLY_FULL;
            return new Topology.Node(
                    id,
                    "zone" + zones[id],
                    now != Health.DOWN && now != Health.DEAD,
                    now.isLeaving(),
                    now == Health.WELL,
                    cramped,
                    now == Health.WELL || cramped ? Long.MAX_VALUE : 0,
                    Long.MAX_VALUE);
        }

        private List<DirectoryEntry> ranges() {
            List<DirectoryEntry> all = new ArrayList<>(directory.from(Key.EMPTY));
            all.add(directory.metaGroup());
            return all;
        }

        private List<Integer> anyNodes(int count) {
            List<Integer> shuffled = new ArrayList<>(nodes);
            Collections.shuffle(shuffled, random);
            return shuffled.stream().limit(count).sorted().toList();
        }

        private void place(long id, Span span, boolean pinned, List<Integer> voters) {
            RangeDescriptor range = new RangeDescriptor(id, ++generation, span, voters, List.of(), pinned);
            Route route = new Route(range, voters.get(random.nextInt(voters.size())), generation);
            directory.offer(route, 0);
            directory.measure(route, new RangeFigures(List.of(), 0, id % 7 == 0 ? 2_000 : 0, null, false), 0);
        }

        private static List<Integer> only(List<Integer> some, Predicate<Integer> test) {
            return some.stream().filter(test).toList();
        }

        private static Key key(int index) {
            return Key.of("%03d".formatted(index));
        }
    }
}
