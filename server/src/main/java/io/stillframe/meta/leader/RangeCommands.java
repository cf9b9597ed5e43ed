package io.stillframe.meta.leader;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.Move;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The operator's commands on ranges. */
final class RangeCommands {
    /** A page is made in one turn of the loop, which splits and lookups wait for. */
    private static final int LIST_BYTES_MAX = 512 << 10;

    private static final int LIST_BYTES_PER_RANGE = 160;
    private static final int SCATTERED_PER_NODE = 4;
    private static final int SCATTERED_AT_ONCE_MAX = 128;
    private static final int SCATTER_GROWTH = 8;
    private static final Duration SCATTER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Loop loop;
    private final Directory directory;
    private final Members members;
    private final Operations operations;
    private final Placer placer;

    RangeCommands(Loop loop, Directory directory, Members members, Operations operations, Placer placer) {
        this.loop = loop;
        this.directory = directory;
        this.members = members;
        this.operations = operations;
        this.placer = placer;
    }

    Admin.RangeList list(Key from) {
        List<Admin.RangeInfo> page = new ArrayList<>();
        long bytes = 0;
        for (DirectoryEntry state : directory.from(from)) {
            if (bytes > LIST_BYTES_MAX) {
                return new Admin.RangeList(page, state.span().start());
            }
            page.add(describe(state));
            bytes += LIST_BYTES_PER_RANGE + 3L * state.span().start().length();
        }
        return new Admin.RangeList(page, null);
    }

    CompletableFuture<Admin.RangeList> split(List<Key> keys) {
        keys.forEach(RangeCommands::checkBoundary);
        List<Key> sorted = List.copyOf(new TreeSet<>(keys));
        return begun(operations.splitAll(sorted, true)).thenApply(_ -> rangesOf(sorted));
    }

    /** Balancing is held during the splits, so it has yet to make up for the leases that a stalled node lost in them. */
    CompletableFuture<Void> spread(List<Key> keys) {
        return begun(splitAndScatter(keys, true).thenCompose(_ -> awaitQuiet(keys)));
    }

    /** A change that is given up may have taken some of its steps, and its last may still be under way. */
    private static CompletableFuture<Void> begun(CompletableFuture<Void> change) {
        return change.exceptionallyCompose(failure -> Futures.failed(ErrorCode.UNKNOWN, Futures.messageOf(failure)));
    }

    CompletableFuture<Void> splitInPlace(List<Key> sortedKeys, boolean pinned) {
        return sortedKeys.isEmpty()
                ? CompletableFuture.allOf()
                : placer.holdBalanceDuring(operations.splitAll(sortedKeys, pinned));
    }

    /** Spreads a few empty ranges first, since the many that split off them then need not move at all. */
    CompletableFuture<Void> splitAndScatter(List<Key> keys, boolean pinned) {
        List<Key> sorted = keys.stream()
                .map(Key::group)
                .filter(key -> !key.isEmpty())
                .distinct()
                .sorted()
                .toList();
        // A restore's ranges are unpinned. Any replica can load them, so it need not wait for leases to move.
        CompletableFuture<Void> scattered = !pinned && isOnEveryNode(sorted)
                ? CompletableFuture.allOf()
                : scatter(sorted, SCATTERED_PER_NODE * members.all().size());
        return scattered.thenCompose(_ -> splitInPlace(sorted, pinned));
    }

    private boolean isOnEveryNode(List<Key> keys) {
        return keys.stream()
                .map(directory::at)
                .allMatch(state ->
                        state != null && state.voters().size() == members.all().size());
    }

    /** In a large cluster this goes in stages, or all the copies would have to come from the first range's nodes. */
    private CompletableFuture<Void> scatter(List<Key> keys, int ranges) {
        int step = Math.ceilDiv(keys.size() + 1, ranges);
        List<Key> few = IntStream.range(0, keys.size())
                .filter(i -> (i + 1) % step == 0)
                .mapToObj(keys::get)
                .toList();
        if (few.isEmpty()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> fewer = few.size() > SCATTERED_AT_ONCE_MAX
                ? scatter(few, few.size() / SCATTER_GROWTH)
                : CompletableFuture.allOf();
        return fewer.thenCompose(_ -> placer.holdBalanceDuring(operations.splitAll(few, false)))
                .thenCompose(_ -> awaitQuiet(few));
    }

    CompletableFuture<Admin.RangeList> merge(Key boundary) {
        return awaitLiveVotersLeftOf(boundary)
                .thenCompose(_ -> rangeAt(boundary))
                .thenCompose(right -> {
                    if (!right.span().start().equals(boundary)) {
                        // The call was sent again after a leader change, and had already had its effect.
                        return CompletableFuture.<Void>completedFuture(null);
                    }
                    DirectoryEntry left = directory.endingAt(boundary);

                    return begun(placer.command(right, new Move.MergeLeft((left == null ? right : left).voters())));
                })
                .thenApply(_ -> rangesOf(List.of(boundary)));
    }

    /** A merge takes both ranges from placement, so it must not begin while it needs placement to repair one. */
    private CompletableFuture<Void> awaitLiveVotersLeftOf(Key boundary) {
        BooleanSupplier allLive = () -> {
            DirectoryEntry left = directory.endingAt(boundary);
            return left == null || left.voters().stream().allMatch(members::isLive);
        };
        return await(
                LOOKUP_TIMEOUT, allLive, "a merge needs every replica of the range before " + boundary + " to be up");
    }

    CompletableFuture<Admin.RangeList> moveLease(Key key, int node) {
        Member member = members.get(node);
        if (member.state() != NodeStatus.State.ACTIVE) {
            throw refusal("node %d is %s, so it takes no leases".formatted(node, member.state()));
        }
        return awaitWilling(node)
                .thenCompose(_ -> rangeAt(key))
                .thenCompose(state -> begun(giveReplica(state, member)
                        .thenCompose(_ -> rangeAt(key))
                        .thenCompose(moved -> placer.command(moved, new Move.MoveLease(node)))))
                .thenApply(_ -> rangesOf(List.of(key)));
    }

    private CompletableFuture<Void> giveReplica(DirectoryEntry state, Member member) {
        return state.voters().contains(member.id())
                ? CompletableFuture.allOf()
                : placer.command(state, new Move.Relocate(votersWith(state, member), true));
    }

    CompletableFuture<Void> moveMetaLease(int node) {
        return operations.run(directory.metaGroup(), new Move.MoveLease(node));
    }

    /** The new node takes the place of a dead voter, or else of one in the zone that would have the most. */
    private List<Integer> votersWith(DirectoryEntry state, Member added) {
        List<Integer> all =
                Stream.concat(state.voters().stream(), Stream.of(added.id())).toList();
        int dropped = Collections.max(
                state.voters(),
                Comparator.comparing(members::isLost)
                        .thenComparingLong(node -> members.inZoneOf(node, all))
                        .thenComparing(node -> !members.isLive(node))
                        .thenComparingInt(
                                node -> directory.holdings(node).rangeIds().size()));
        return state.voters().stream()
                .map(node -> node == dropped ? added.id() : node)
                .toList();
    }

    /** A node that has just restarted, or has just met a new leader, is given time to report. */
    private CompletableFuture<Void> awaitWilling(int node) {
        return await(
                LOOKUP_TIMEOUT,
                () -> members.figures(node).takesLeases(),
                "node " + node + " is down, stopping or out of disk space; see `stillframe status`");
    }

    /**
     * Placement is quiet, but not done, while it waits to hear that a range is fit to move. Once is enough for each, since
     * on a jittery network some range of hundreds always has a follower that is late.
     */
    private CompletableFuture<Void> awaitQuiet(List<Key> keys) {
        AtomicLong fitSinceNanos = new AtomicLong(loop.nanoTime());
        Map<Key, Route> fitAt = new HashMap<>();
        BooleanSupplier done = () -> {
            for (Key key : keys) {
                Route route = directory.route(key);
                if (!route.equals(fitAt.get(key))) {
                    fitSinceNanos.set(loop.nanoTime());
                    if (isFitToMove(key)) {
                        fitAt.put(key, route);
                    }
                }
            }
            return placer.isQuietSince(fitSinceNanos.get());
        };
        Duration timeout = SCATTER_TIMEOUT.plusMillis(40L * members.all().size());
        return await(timeout, done, "ranges are still moving").exceptionally(_ -> null);
    }

    /** A new leader's first report calls its followers lagging, unless the network is very fast. */
    private boolean isFitToMove(Key key) {
        DirectoryEntry state = directory.at(key);
        return state != null
                && state.figures().measured()
                && state.figures().lagging().stream().noneMatch(members::isLive);
    }

    private CompletableFuture<DirectoryEntry> rangeAt(Key key) {
        return await(LOOKUP_TIMEOUT, () -> directory.at(key) != null, "the range of " + key + " has not reported")
                .thenApply(_ -> Objects.requireNonNull(directory.at(key)));
    }

    private CompletableFuture<Void> await(Duration timeout, BooleanSupplier condition, String otherwise) {
        return Futures.<Void>retry(
                loop,
                timeout,
                PAUSE,
                _ -> true,
                () -> condition.getAsBoolean()
                        ? CompletableFuture.completedFuture(null)
                        : Futures.failed(ErrorCode.UNAVAILABLE, otherwise));
    }

    private Admin.RangeList rangesOf(List<Key> keys) {
        return new Admin.RangeList(
                keys.stream()
                        .flatMap(key -> Stream.ofNullable(directory.at(key)))
                        .map(this::describe)
                        .toList(),
                null);
    }

    private Admin.RangeInfo describe(DirectoryEntry state) {
        RangeDescriptor range = state.range();
        return new Admin.RangeInfo(
                range.id(),
                range.span().start(),
                range.span().end(),
                members.isLive(state.leader()) ? state.leader() : RangeDescriptor.NO_NODE,
                range.voters().stream().sorted().toList(),
                range.learners(),
                range.pinned(),
                state.figures().bytes(),
                state.figures().load());
    }

    private static void checkBoundary(Key key) {
        if (key.isEmpty() || key.length() > Limits.KEY_BYTES_MAX) {
            throw refusal("a key has 1 to %d bytes, not %d".formatted(Limits.KEY_BYTES_MAX, key.length()));
        }
        if (!key.group().equals(key)) {
            throw refusal("%s is inside the group %s, which no split may divide; split at %s instead"
                    .formatted(key, key.group(), key.group()));
        }
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
