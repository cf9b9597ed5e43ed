package io.stillframe.rpc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.RangeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. Later versions may only add fields at the end, so any two can read each other's.
 *
 * @param protocol the version of the frames and messages
 * @param format the version of what nodes replicate to each other: log entries and replica data
 * @param linkTo the node that a peer link is meant for, or {@link RangeDescriptor#NO_NODE} on other connections
 * @param application false for a node, even one that has no id yet, and for an operator.
 * @param awaitsUpgrade see {@link Self#awaitsUpgrade}. It is sent only if it is true.
 */
public record Hello(
        Support protocol,
        Support format,
        String clusterId,
        int nodeId,
        int linkTo,
        long clock,
        boolean application,
        boolean awaitsUpgrade) {
    public static final Support PROTOCOL = new Support(2, 1);
    public static final Support FORMAT = new Support(3, 2);

    /** Releases 0.4.0 and 0.5.0 state the format of 0.6.0, and are known by their shorter hello. */
    private static final Support FORMAT_BEFORE_V06 = new Support(1, 1);

    private static final int FORMAT_OF_V07 = 3;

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
        this(protocol, format, clusterId, nodeId, linkTo, clock, application, false);
    }

    public static Hello of(Self self, int linkTo) {
        return new Hello(
                PROTOCOL,
                FORMAT,
                self.clusterId(),
                self.nodeId(),
                linkTo,
                self.now(),
                self == Self.CLIENT,
                self.awaitsUpgrade());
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
        ByteWriter out = FrameKind.HELLO
                .start(64)
                .writeVarint(protocol.version)
                .writeVarint(protocol.oldest)
                .writeVarint(format.version)
                .writeVarint(format.oldest)
                .writeString(clusterId)
                .writeVarint(nodeId)
                .writeVarint(linkTo)
                .writeLong(clock)
                .writeBoolean(application);
        return (awaitsUpgrade ? out.writeBoolean(true) : out).toBytes();
    }

    /** Whether that end runs 0.6.0 or earlier, and so cannot read a version with a deadline or a new kind of job. */
    public boolean isBeforeV07() {
        return format.version < FORMAT_OF_V07;
    }

    public boolean opensLink() {
        return linkTo != RangeDescriptor.NO_NODE;
    }

    /** Why the node that says this hello will not talk to the caller, or null if it will. */
    public @Nullable String objectionTo(Hello caller) {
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
            return caller.isTooOld() ? tooOld("the caller") : mismatch("data format", format, caller.format);
        }
        if (caller.opensLink() && !(bothJoined && caller.linkTo == nodeId)) {
            return "this is not node " + caller.linkTo + " of the caller's cluster";
        }
        return null;
    }

    /** Why the caller will not talk to the node that has answered with this hello, or null if it will. */
    public @Nullable String objectionOf(Self caller) {
        return isTooOld() && !(caller instanceof Self.Outsider) ? tooOld("the node") : null;
    }

    private boolean isTooOld() {
        return format.version < FORMAT.oldest;
    }

    private static String tooOld(String who) {
        return who + " runs a version before 0.6.0; upgrade it to 0.6.0 first";
    }

    private static String mismatch(String what, Support node, Support caller) {
        return "the node supports %s versions %s and the caller %s; upgrade the older one"
                .formatted(what, node, caller);
    }

    private static Hello readFields(ByteReader in) {
        Support protocol = readSupport(in);
        Support format = readSupport(in);
        String clusterId = in.readString();
        int nodeId = in.readInt();
        int linkTo = in.readInt();
        long clock = in.readLong();
        return in.hasMore()
                ? new Hello(
                        protocol,
                        format,
                        clusterId,
                        nodeId,
                        linkTo,
                        clock,
                        in.readBoolean(),
                        in.hasMore() && in.readBoolean())
                : new Hello(protocol, FORMAT_BEFORE_V06, clusterId, nodeId, linkTo, clock, true);
    }

    private static Support readSupport(ByteReader in) {
        return new Support(in.readInt(), in.readInt());
    }
}
