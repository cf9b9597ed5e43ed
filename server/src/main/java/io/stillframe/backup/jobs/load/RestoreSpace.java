package io.stillframe.backup.jobs.load;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The room that the disks have for a restore. A restore that outgrows it would fill them to their reserve, where
 * writes to every other key are refused too, and then wait for ever.
 *
 * <p>A wrong refusal in a disaster is worse than a wrong start, so the estimate is on the low side: rows are taken to
 * be as small in a store as in the collection, and overwritten versions are left out.
 *
 * @param replaced the voters of each range whose keys it replaces. There is none if it makes ranges of its own, where there is room
 * @param groups the voters of every range and of the metadata group, since a disk that it fills is full for all of them
 */
record RestoreSpace(List<NodeStatus> nodes, int replicas, List<List<Integer>> replaced, List<List<Integer>> groups) {
    private static final long MIB = 1 << 20;
    private static final long SLICE_BYTES = 64 * MIB;
    private static final int SAMPLES_MAX = 8;

    static RestoreSpace of(MetaLeader leader) {
        List<NodeStatus> nodes = leader.nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.ACTIVE)
                .toList();
        int replicas = Math.min(nodes.size(), leader.settings().get(Setting.REPLICATION_FACTOR));
        List<List<Integer>> groups = Stream.concat(Stream.of(leader.metaVoters()), votersOf(leader.routes(Span.ALL)))
                .distinct()
                .toList();
        return new RestoreSpace(nodes, replicas, List.of(), groups);
    }

    /** A range takes writes while a minority of its disks are full or down, so a change to live keys need not wait for those. */
    RestoreSpace replacing(List<Route> ranges) {
        return new RestoreSpace(nodes, replicas, votersOf(ranges).toList(), groups);
    }

    private static Stream<List<Integer>> votersOf(List<Route> ranges) {
        return ranges.stream().map(route -> route.range().voters());
    }

    /** Runs on a worker. It reads data only if the manifests and catalogs leave a doubt. */
    void require(Archive archive, Chain chain, Span span) {
        long storedBytes = chain.storedBytes();
        if (holds(storedBytes)) {
            return;
        }
        List<RestoreSlice> slices = archive.slices(chain, span, SLICE_BYTES);
        double storedShare = (double) storedBytes / Math.max(1, chain.logicalBytes());
        long withOverwritten = Math.round(storedShare * RestoreSlice.bytesOf(slices));
        long needed = holds(withOverwritten) || chain.backups().getLast().kind() == Kind.FULL
                ? withOverwritten
                : Math.round(withOverwritten * liveShare(archive, chain, slices));
        require(needed, "restore", "a narrower --prefix");
    }

    /** The last two arguments go into the refusal: the kind of job, and what it could take that is smaller. */
    void require(long needed, String kind, String less) {
        if (!holds(needed)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    ("the %s cannot fit: its %d replicas need at least %,d MiB of disk, and the nodes have room"
                                    + " for %,d MiB of them. Start any node that is down, add nodes or disk space, or %s %s")
                            .formatted(
                                    kind,
                                    replicas,
                                    Math.ceilDiv(needed * replicas, MIB),
                                    roomFor(needed) / MIB,
                                    kind,
                                    less));
        }
    }

    boolean holds(long bytes) {
        if (replaced.isEmpty()) {
            return roomFor(bytes) >= bytes * replicas;
        }
        Set<Integer> filled = idsOf(node -> node.live() && roomOn(node) < partOf(node, bytes));
        Set<Integer> lacking = idsOf(node -> !node.live() || filled.contains(node.id()));
        return groups.stream()
                .filter(voters -> voters.stream().anyMatch(filled::contains))
                .allMatch(
                        voters -> 2 * voters.stream().filter(lacking::contains).count() < voters.size());
    }

    private Set<Integer> idsOf(Predicate<NodeStatus> test) {
        return nodes.stream().filter(test).map(NodeStatus::id).collect(Collectors.toSet());
    }

    private long roomFor(long bytes) {
        return nodes.stream()
                .mapToLong(node -> Math.min(roomOn(node), partOf(node, bytes)))
                .sum();
    }

    /** The most that it gets. No node holds two replicas of a range, so one large disk does not make up for the small ones. */
    private long partOf(NodeStatus node, long bytes) {
        long held =
                replaced.stream().filter(voters -> voters.contains(node.id())).count();
        return replaced.isEmpty() ? bytes : Math.round((double) bytes * held / replaced.size());
    }

    /** What it can take before it refuses writes. A node that has yet to report its disk may have any amount of room. */
    private long roomOn(NodeStatus node) {
        if (!replaced.isEmpty() && !node.live()) {
            return 0;
        }
        return node.disk().totalBytes() == 0 ? Long.MAX_VALUE : node.disk().roomBytes();
    }

    private static double liveShare(Archive archive, Chain chain, List<RestoreSlice> slices) {
        long allBytes = 0;
        long liveBytes = 0;
        for (int i = 0; i < slices.size(); i += Math.ceilDiv(slices.size(), SAMPLES_MAX)) {
            allBytes += slices.get(i).bytes();
            VersionSource keys = archive.liveKeys(chain, slices.get(i).span());
            while (keys.hasNext()) {
                liveBytes += keys.take().logicalBytes();
            }
        }
        return Math.min(1, (double) liveBytes / Math.max(1, allBytes));
    }
}
