package io.stillframe.range.peer;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.raft.Alibi;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.raft.RaftMessage.Append;
import io.stillframe.raft.RaftMessage.Appended;
import io.stillframe.raft.RaftMessage.Ballot;
import io.stillframe.raft.RaftMessage.LeaderCheck;
import io.stillframe.raft.RaftMessage.NeedsCopy;
import io.stillframe.raft.RaftMessage.Rejected;
import io.stillframe.raft.RaftMessage.Resigned;
import io.stillframe.raft.RaftMessage.TakeOver;
import io.stillframe.raft.RaftMessage.VoteReply;
import io.stillframe.raft.RaftMessage.VoteRequest;
import io.stillframe.raft.RaftMessage.Weight;

/** The binary form of Raft messages. */
final class RaftCodec {
    private static final Ballot[] BALLOTS = Ballot.values();
    private static final Weight[] WEIGHTS = Weight.values();
    private static final Entry.Kind[] KINDS = Entry.Kind.values();

    private RaftCodec() {}

    static void write(ByteWriter out, RaftMessage message) {
        out.writeVarint(message.term());
        switch (message) {
            case Append append -> {
                out.writeByte(1).writeVarint(append.previousIndex()).writeVarint(append.previousTerm());
                out.writeVarint(append.commit()).writeList(append.entries(), RaftCodec::writeEntry);
            }
            case Appended reply -> {
                out.writeByte(2).writeLong(reply.epoch()).writeVarint(reply.match());
                out.writeVarint(reply.commit()).writeVarint(reply.applied());
            }
            case Rejected reply -> {
                out.writeByte(3).writeLong(reply.epoch());
                out.writeVarint(reply.previousIndex()).writeVarint(reply.hint());
            }
            case NeedsCopy reply -> out.writeByte(4).writeLong(reply.epoch());
            case VoteRequest request -> {
                out.writeByte(5).writeByte(request.ballot().ordinal());
                out.writeVarint(request.lastIndex()).writeVarint(request.lastTerm());
            }
            case VoteReply reply -> writeVote(out, reply);
            case TakeOver _ -> out.writeByte(7);
            case LeaderCheck _ -> out.writeByte(8);
            case Resigned _ -> out.writeByte(9);
        }
    }

    static RaftMessage read(ByteReader in) {
        long term = in.readVarint();
        return switch (in.readByte()) {
            case 1 ->
                new Append(term, in.readVarint(), in.readVarint(), in.readVarint(), in.readList(RaftCodec::readEntry));
            case 2 -> new Appended(term, in.readLong(), in.readVarint(), in.readVarint(), in.readVarint());
            case 3 -> new Rejected(term, in.readLong(), in.readVarint(), in.readVarint());
            case 4 -> new NeedsCopy(term, in.readLong());
            case 5 -> new VoteRequest(term, in.readEnum(BALLOTS), in.readVarint(), in.readVarint());
            case 6 -> new VoteReply(term, in.readEnum(BALLOTS), in.readBoolean(), in.readEnum(WEIGHTS), null);
            case 7 -> new TakeOver(term);
            case 8 -> new LeaderCheck(term);
            case 9 -> new Resigned(term);
            case 10 -> new VoteReply(term, in.readEnum(BALLOTS), in.readBoolean(), in.readEnum(WEIGHTS), readAlibi(in));
            default -> throw ByteReader.malformed("unknown Raft message");
        };
    }

    private static void writeVote(ByteWriter out, VoteReply reply) {
        Alibi alibi = reply.alibi();
        out.writeByte(alibi == null ? 6 : 10).writeByte(reply.ballot().ordinal());
        out.writeBoolean(reply.granted()).writeByte(reply.weight().ordinal());
        if (alibi != null) {
            out.writeList(alibi.insiders(), (list, node) -> list.writeVarint(node));
            out.writeList(alibi.confirmed(), (list, node) -> list.writeVarint(node));
        }
    }

    private static Alibi readAlibi(ByteReader in) {
        return new Alibi(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
    }

    private static void writeEntry(ByteWriter out, Entry entry) {
        out.writeVarint(entry.index()).writeVarint(entry.term()).writeLong(entry.timestamp());
        out.writeByte(entry.kind().ordinal()).writeBytes(entry.payload());
    }

    private static Entry readEntry(ByteReader in) {
        return new Entry(in.readVarint(), in.readVarint(), in.readLong(), in.readEnum(KINDS), in.readBytes());
    }
}
