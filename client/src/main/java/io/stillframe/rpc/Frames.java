package io.stillframe.rpc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.List;

/** Builds the frames that {@link FrameKind} lists. */
public final class Frames {
    /** An empty frame, which a node echoes. Having no kind, it also fits among a link's opaque frames. */
    public static final byte[] PING = {};

    private static final int HEADER_BYTES = 96;
    private static final int VERSION_HEADER_BYTES = 24;

    private static final int SCRATCH_BYTES = 4 << 10;

    /** A small response is built here, so that only the finished frame is allocated. */
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(() -> new ByteWriter(SCRATCH_BYTES));

    private Frames() {}

    public static byte[] refusal(String reason) {
        return FrameKind.REFUSAL.start(HEADER_BYTES).writeString(reason).toBytes();
    }

    public static StillframeException readRefusal(ByteReader in) {
        return new StillframeException(ErrorCode.UNAVAILABLE, "refused: " + in.readString());
    }

    public static byte[] request(long id, Request request) {
        ByteWriter out =
                Codec.writeRequest(FrameKind.REQUEST.start(HEADER_BYTES).writeVarint(id), request);
        if (request instanceof Request.Attempt attempt) {
            out.writeLong(attempt.firstSentAt());
        } else if (request instanceof Request.Get get && get.forResults()) {
            out.writeBoolean(get.inMultiGet()).writeBoolean(true);
        } else if (request instanceof Request.Get get && get.inMultiGet()) {
            out.writeBoolean(true);
        }
        return out.toBytes();
    }

    /** Reads what follows a request's id. */
    public static Request readRequest(ByteReader in) {
        Request request = Codec.readRequest(in);
        if (request instanceof Request.Get get && in.hasMore()) {
            return new Request.Get(get.keys(), get.asOf(), in.readBoolean(), in.hasMore() && in.readBoolean());
        }
        return request instanceof Request.Attempt attempt && in.hasMore()
                ? attempt.withFirstSentAt(in.readLong())
                : request;
    }

    public static byte[] response(long id, long clock, Response response) {
        int bytes = expectedBytes(response);
        // A write's results are not counted, and could leave the thread with a buffer of megabytes.
        boolean small = bytes <= SCRATCH_BYTES && !(response instanceof Response.Written);
        ByteWriter out = small ? SCRATCH.get() : new ByteWriter(bytes);
        out.clear();
        out.writeByte(FrameKind.RESPONSE.ordinal());
        return Codec.writeResponse(out.writeVarint(id).writeLong(clock), response)
                .toBytes();
    }

    /** Enough for any values read, since a buffer that doubled its way to 16 MiB would leave twice that as garbage. */
    private static int expectedBytes(Response response) {
        List<Version> versions = switch (response) {
            case Response.Values values -> values.versions();
            case Response.Rows rows -> rows.versions();
            default -> List.of();
        };
        int bytes = HEADER_BYTES;
        for (Version version : versions) {
            bytes += VERSION_HEADER_BYTES + version.logicalBytes();
        }
        return bytes;
    }

    /** Without its cargo, which follows in the same frame. */
    public static byte[] call(long id, Call<?> call) {
        return FrameKind.CALL
                .start(HEADER_BYTES)
                .writeVarint(id)
                .writeString(call.getClass().getSimpleName())
                .writeBytes(Json.toBytes(call))
                .toBytes();
    }

    /** How much of the frame that starts so is a call's cargo. Not positive if there is none, or the start does not tell. */
    public static int cargoBytes(byte[] start, int frameBytes) {
        try {
            ByteReader in = new ByteReader(start);
            if (FrameKind.read(in) != FrameKind.CALL) {
                return 0;
            }
            in.readVarint();
            in.skip(in.readInt());
            int jsonBytes = in.readInt();
            return frameBytes - in.skip(0) - jsonBytes;
        } catch (StillframeException tooShort) {
            return 0;
        }
    }

    public static byte[] reply(long id, long clock, Object reply) {
        return FrameKind.REPLY
                .start(HEADER_BYTES)
                .writeVarint(id)
                .writeLong(clock)
                .writeBytes(Json.toBytes(reply))
                .toBytes();
    }
}
