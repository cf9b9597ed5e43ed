package io.stillframe.rpc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.RangeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. Later versions may only add fields at the end, so any two can read each other's.
 *
 * @param protocol the version of the frames and messages
 * @param format the version of what nodes replicate to each other: log entries and replica data
 * @param linkTo the node that a peer link is meant for, or {@link RangeDescriptor#NO_NODE} on other connections
 * @param application false for a node, even one that has no id yet, and for an operator.
 * @param opening a node's {@link io.stillframe.protocol.FindSuccessor.Reply#undeclaredSince}. A client gives that of the first node
 *     that it met, or {@link #NEW_CLIENT}. Releases before 0.8.1 give none, which counts as 0
 */
public record Hello(
        Support protocol,
        Support format,
        String clusterId,
        int nodeId,
        int linkTo,
        long clock,
        boolean application,
        long opening) {
    public static final long NEW_CLIENT = -1;

    public static final Support PROTOCOL = new Support(2, 2);
    public static final Support FORMAT = new Support(5, 3);
    public static final Support FORMAT_SINCE_V080 = new Support(FORMAT.version, 4);
    public static final Support FORMAT_SINCE_V081 = new Support(FORMAT.version, 5);

    private static final int FORMAT_WITH_RELAYS = 4;

    /** The version that a build uses, and the oldest that it can still work with. */
    public record Support(int version, int oldest) {
        boolean worksWith(Support other) {
            return other.version >= oldest && version >= other.oldest;
        }

        @Override
        public String toString() {
            return oldest + " to " + version;
        }
    }

    public Hello(
            Support protocol,
            Support format,
            String clusterId,
            int nodeId,
            int linkTo,
            long clock,
            boolean application) {
        this(protocol, format, clusterId, nodeId, linkTo, clock, application, 0);
    }

    public static Hello of(Self self, int linkTo) {
        return new Hello(
                PROTOCOL, self.formats(), self.clusterId(), self.nodeId(), linkTo, self.now(), self == Self.CLIENT);
    }

    /** Reads the other end's first frame. Throws, with that end's reason, if it is a refusal. */
    public static Hello read(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        return switch (FrameKind.read(in)) {
            case HELLO -> readFields(in);
            case REFUSAL -> throw Frames.readRefusal(in);
            default -> throw ByteReader.malformed("the first frame is not a hello");
        };
    }

    public byte[] toFrame() {
        return FrameKind.HELLO
                .start(64)
                .writeVarint(protocol.version)
                .writeVarint(protocol.oldest)
                .writeVarint(format.version)
                .writeVarint(format.oldest)
                .writeString(clusterId)
                .writeVarint(nodeId)
                .writeVarint(linkTo)
                .writeLong(clock)
                .writeBoolean(application)
                .writeLong(opening)
                .toBytes();
    }

    /** The same, for a caller that may only learn that it has been removed. */
    public Hello withAnyFormat() {
        return new Hello(protocol, FORMAT, clusterId, nodeId, linkTo, clock, application, opening);
    }

    public Hello withOpening(long other) {
        return new Hello(protocol, format, clusterId, nodeId, linkTo, clock, application, other);
    }

    /** Whether its sender knows {@link FrameKind#RELAY} and {@link FrameKind#RELAYED}. */
    public boolean knowsRelays() {
        return format.version >= FORMAT_WITH_RELAYS;
    }

    public boolean opensLink() {
        return linkTo != RangeDescriptor.NO_NODE;
    }

    /** Why the node that says this hello will not talk to the caller, or null if it will. */
    public @Nullable String objectionTo(Hello caller) {
        if (caller.protocol.version < protocol.oldest) {
            return "this node works only with nodes, clients and command lines of 0.7.1 or later; upgrade the caller";
        }
        if (!protocol.worksWith(caller.protocol)) {
            return mismatch("protocol", protocol, caller.protocol);
        }
        boolean callerJoined = !caller.clusterId.equals(Self.NO_CLUSTER);
        boolean bothJoined = callerJoined && !clusterId.equals(Self.NO_CLUSTER);
        if (bothJoined && !clusterId.equals(caller.clusterId)) {
            return "the node belongs to cluster %s and the caller to %s; check the addresses given to --join"
                    .formatted(clusterId, caller.clusterId);
        }
        if (callerJoined && !format.worksWith(caller.format)) {
            return mismatch("data format", format, caller.format);
        }
        if (caller.opensLink() && !(bothJoined && caller.linkTo == nodeId)) {
            return "this is not node " + caller.linkTo + " of the caller's cluster";
        }
        return null;
    }

    private static String mismatch(String what, Support node, Support caller) {
        return "the node supports %s versions %s and the caller %s; upgrade the older one"
                .formatted(what, node, caller);
    }

    private static Hello readFields(ByteReader in) {
        // Releases before 0.6.0 end their hello early, and must still be told why they are refused.
        return new Hello(
                readSupport(in),
                readSupport(in),
                in.readString(),
                in.readInt(),
                in.readInt(),
                in.readLong(),
                !in.hasMore() || in.readBoolean(),
                in.hasMore() ? in.readLong() : 0);
    }

    private static Support readSupport(ByteReader in) {
        return new Support(in.readInt(), in.readInt());
    }
}
