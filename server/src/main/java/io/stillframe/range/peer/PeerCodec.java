package io.stillframe.range.peer;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.health.HealthReport;
import io.stillframe.range.peer.PeerMessage.CopyFile;
import io.stillframe.range.peer.PeerMessage.CopyOffer;
import io.stillframe.range.peer.PeerMessage.CopyPart;
import io.stillframe.range.peer.PeerMessage.CopyReceipts;
import io.stillframe.range.peer.PeerMessage.CopyReply;
import io.stillframe.range.peer.PeerMessage.Finding;
import io.stillframe.range.peer.PeerMessage.ForRaft;
import io.stillframe.range.peer.PeerMessage.ForRange;
import io.stillframe.range.peer.PeerMessage.FreezeRequest;
import io.stillframe.range.peer.PeerMessage.Frozen;
import io.stillframe.range.peer.PeerMessage.HashAnswer;
import io.stillframe.range.peer.PeerMessage.HashQuestion;
import io.stillframe.range.peer.PeerMessage.HashRequest;
import io.stillframe.range.peer.PeerMessage.HashVerdict;
import io.stillframe.range.peer.PeerMessage.Heartbeat;
import io.stillframe.range.peer.PeerMessage.Obsolete;
import io.stillframe.range.peer.PeerMessage.Promise;
import io.stillframe.range.peer.PeerMessage.PromiseAnswer;
import io.stillframe.range.peer.PeerMessage.PromiseQuery;
import io.stillframe.range.peer.PeerMessage.RejoinGrant;
import io.stillframe.range.peer.PeerMessage.RejoinRequest;
import io.stillframe.range.peer.PeerMessage.SealRequest;
import io.stillframe.range.peer.PeerMessage.SilenceAnswer;
import io.stillframe.range.peer.PeerMessage.SilenceQuery;
import io.stillframe.range.peer.PeerMessage.Thawed;
import io.stillframe.range.peer.PeerMessage.TimeAnswer;
import io.stillframe.range.peer.PeerMessage.TimeQuery;
import io.stillframe.range.peer.PeerMessage.Verdict;
import io.stillframe.storage.run.CopiedSlice;
import java.util.ArrayList;
import java.util.List;

/** The binary form of {@link PeerFrame}. */
public final class PeerCodec {
    private static final Verdict[] VERDICTS = Verdict.values();
    private static final Finding[] FINDINGS = Finding.values();

    private PeerCodec() {}

    public static void write(ByteWriter out, PeerFrame frame) {
        out.writeVarint(frame.from()).writeLong(frame.incarnation()).writeLong(frame.clock());
        out.writeVarint(frame.logPosition()).writeVarint(frame.sentBytes()).writeVarint(frame.receivedBytes());
        out.writeList(frame.messages(), PeerCodec::writeMessage);
        out.writeList(frame.timelines(), ByteWriter::writeVarint);
        for (PeerMessage message : frame.messages()) {
            if (message instanceof PromiseAnswer answer) {
                out.writeLong(answer.latest());
            } else if (message instanceof Promise promise && promise.health() != null) {
                promise.health().write(out);
            }
        }
    }

    public static PeerFrame read(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        PeerFrame frame = new PeerFrame(
                in.readInt(),
                in.readLong(),
                in.readLong(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readList(PeerCodec::readMessage),
                in.readList(ByteReader::readVarint));
        for (PeerMessage message : frame.messages()) {
            if (message instanceof PromiseAnswer || message instanceof Promise) {
                List<PeerMessage> whole = new ArrayList<>(frame.messages());
                whole.replaceAll(each -> withRest(each, frame, in));
                return frame.with(whole);
            }
        }
        return frame;
    }

    /** A health report, and an answer's upper bound, follow the frame, where 0.7.1 does not look. That release tells only its lower bound. */
    private static PeerMessage withRest(PeerMessage message, PeerFrame frame, ByteReader rest) {
        if (message instanceof Promise promise && rest.hasMore()) {
            return new Promise(
                    promise.incarnation(),
                    promise.sentNanos(),
                    promise.epoch(),
                    promise.witnessed(),
                    HealthReport.read(rest));
        }
        return message instanceof PromiseAnswer(long incarnation, long round, long epoch, long _)
                ? new PromiseAnswer(incarnation, round, epoch, rest.hasMore() ? rest.readLong() : frame.clock())
                : message;
    }

    private static void writeMessage(ByteWriter out, PeerMessage message) {
        switch (message) {
            case ForRange forRange -> writeForRange(out.writeByte(1).writeVarint(forRange.rangeId()), forRange);
            case TimeQuery query -> out.writeByte(10).writeLong(query.sentNanos());
            case TimeAnswer answer -> {
                out.writeByte(11).writeLong(answer.incarnation()).writeLong(answer.sentNanos());
                ReadingsCodec.write(out, answer.readings());
            }
            case PromiseQuery query -> out.writeByte(12).writeVarint(query.round());
            case PromiseAnswer answer -> {
                out.writeByte(13).writeLong(answer.incarnation());
                out.writeVarint(answer.round()).writeLong(answer.epoch());
            }
            case SilenceQuery query -> writeNodes(out.writeByte(14).writeLong(query.sentNanos()), query.nodes());
            case SilenceAnswer answer -> {
                out.writeByte(15).writeLong(answer.incarnation()).writeLong(answer.sentNanos());
                writeNodes(out, answer.heard());
                writeNodes(out, answer.missed());
            }
            case Heartbeat beat -> {
                out.writeByte(2).writeLong(beat.sentNanos()).writeLong(beat.wallNanos());
                out.writeBoolean(beat.sharesRanges()).writeBoolean(beat.refusesLeases());
            }
            case Promise promise -> {
                out.writeByte(3).writeLong(promise.incarnation()).writeLong(promise.sentNanos());
                out.writeLong(promise.epoch()).writeVarint(promise.witnessed());
            }
        }
    }

    private static void writeNodes(ByteWriter out, List<Integer> nodes) {
        out.writeList(nodes, (to, node) -> to.writeVarint(node));
    }

    private static PeerMessage readMessage(ByteReader in) {
        return switch (in.readByte()) {
            case 1 -> readForRange(in, in.readVarint());
            case 2 -> new Heartbeat(in.readLong(), in.readLong(), in.readBoolean(), in.readBoolean());
            case 3 -> new Promise(in.readLong(), in.readLong(), in.readLong(), in.readVarint(), null);
            case 10 -> new TimeQuery(in.readLong());
            case 11 -> new TimeAnswer(in.readLong(), in.readLong(), ReadingsCodec.read(in));
            case 12 -> new PromiseQuery(in.readVarint());
            case 13 -> new PromiseAnswer(in.readLong(), in.readVarint(), in.readLong(), ClusterClock.UNKNOWN);
            case 14 -> new SilenceQuery(in.readLong(), in.readList(ByteReader::readInt));
            case 15 ->
                new SilenceAnswer(
                        in.readLong(),
                        in.readLong(),
                        in.readList(ByteReader::readInt),
                        in.readList(ByteReader::readInt));
            default -> throw ByteReader.malformed("unknown node message");
        };
    }

    private static void writeForRange(ByteWriter out, ForRange message) {
        switch (message) {
            case ForRaft raft -> RaftCodec.write(out.writeByte(1), raft.message());
            case Obsolete obsolete -> Codec.writeRangeDescriptor(out.writeByte(2), obsolete.current());
            case RejoinRequest request -> out.writeByte(20).writeLong(request.incarnation());
            case RejoinGrant grant ->
                out.writeByte(21).writeLong(grant.incarnation()).writeVarint(grant.term());
            case SealRequest seal -> out.writeByte(3).writeLong(seal.timestamp());
            case FreezeRequest request -> {
                out.writeByte(4).writeVarint(request.generation()).writeVarint(request.leftId());
                out.writeVarint(request.leftGeneration()).writeBoolean(request.freeze());
            }
            case Frozen frozen -> {
                out.writeByte(5).writeVarint(frozen.rightId()).writeVarint(frozen.rightGeneration());
                out.writeVarint(frozen.index()).writeLong(frozen.timestamp());
            }
            case Thawed thawed -> out.writeByte(6).writeVarint(thawed.rightId()).writeVarint(thawed.rightGeneration());
            case HashRequest _ -> out.writeByte(30);
            case HashQuestion question -> out.writeByte(31).writeVarint(question.index());
            case HashAnswer answer ->
                out.writeByte(32).writeVarint(answer.index()).writeLong(answer.hash());
            case HashVerdict verdict -> {
                out.writeByte(33)
                        .writeVarint(verdict.term())
                        .writeVarint(verdict.index())
                        .writeLong(verdict.hash());
                out.writeByte(verdict.finding().ordinal());
            }
            case PeerMessage.Chosen chosen -> out.writeByte(34).writeBoolean(chosen.wantsLead());
            case PeerMessage.Objection _ -> out.writeByte(35);
            case PeerMessage.CopyRequest request -> out.writeByte(36).writeSpan(request.span());
            case CopyOffer offer -> {
                out.writeByte(7).writeLong(offer.copyId());
                out.writeBytes(offer.state()).writeLong(offer.gcThreshold());
            }
            case CopyPart part -> {
                out.writeByte(8).writeLong(part.copyId()).writeVarint(part.number());
                out.writeList(part.versions(), ByteWriter::writeVersion).writeBoolean(part.last());
            }
            case CopyFile file -> {
                out.writeByte(10).writeLong(file.copyId()).writeVarint(file.number());
                out.writeVarint(file.offset()).writeBytes(file.bytes()).writeBoolean(file.finished() != null);
                if (file.finished() != null) {
                    file.finished().write(out);
                }
            }
            case CopyReceipts receipts -> {
                out.writeByte(12).writeLong(receipts.copyId()).writeVarint(receipts.number());
                out.writeBytes(receipts.bytes());
            }
            case CopyReply reply -> {
                out.writeByte(9).writeLong(reply.copyId()).writeVarint(reply.number());
                out.writeByte(reply.verdict().ordinal());
            }
        }
    }

    private static ForRange readForRange(ByteReader in, long id) {
        return switch (in.readByte()) {
            case 1 -> new ForRaft(id, RaftCodec.read(in));
            case 2 -> new Obsolete(id, Codec.readRangeDescriptor(in));
            case 3 -> new SealRequest(id, in.readLong());
            case 4 -> new FreezeRequest(id, in.readVarint(), in.readVarint(), in.readVarint(), in.readBoolean());
            case 5 -> new Frozen(id, in.readVarint(), in.readVarint(), in.readVarint(), in.readLong());
            case 6 -> new Thawed(id, in.readVarint(), in.readVarint());
            case 7 -> new CopyOffer(id, in.readLong(), in.readBytes(), in.readLong());
            case 8 ->
                new CopyPart(
                        id, in.readLong(), in.readVarint(), in.readList(ByteReader::readVersion), in.readBoolean());
            case 9 -> new CopyReply(id, in.readLong(), in.readVarint(), in.readEnum(VERDICTS));
            case 12 -> new CopyReceipts(id, in.readLong(), in.readVarint(), in.readBytes());
            case 20 -> new RejoinRequest(id, in.readLong());
            case 21 -> new RejoinGrant(id, in.readLong(), in.readVarint());
            case 30 -> new HashRequest(id);
            case 31 -> new HashQuestion(id, in.readVarint());
            case 32 -> new HashAnswer(id, in.readVarint(), in.readLong());
            case 33 -> new HashVerdict(id, in.readVarint(), in.readVarint(), in.readLong(), in.readEnum(FINDINGS));
            case 34 -> new PeerMessage.Chosen(id, in.readBoolean());
            case 35 -> new PeerMessage.Objection(id);
            case 36 -> new PeerMessage.CopyRequest(id, in.readSpan());
            case 10 ->
                new CopyFile(
                        id,
                        in.readLong(),
                        in.readVarint(),
                        in.readInt(),
                        in.readBytes(),
                        in.readBoolean() ? CopiedSlice.read(in) : null);
            default -> throw ByteReader.malformed("unknown range message");
        };
    }
}
