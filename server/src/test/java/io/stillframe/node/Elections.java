package io.stillframe.node;

import io.stillframe.net.Connection;
import io.stillframe.protocol.StillframeException;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerCodec;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.rpc.Hello;
import io.stillframe.sim.Simulator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Reads the links between nodes. In a term of a range, a node id has one vote, and one process leads. */
final class Elections {
    private record Term(long range, long term) {}

    private record Vote(Term term, int voter) {}

    private final Simulator simulator;
    private final IdentityHashMap<Connection, Integer> linkTargets = new IdentityHashMap<>();
    private final Map<Vote, Integer> candidates = new HashMap<>();
    private final Map<Term, Long> leadingRuns = new HashMap<>();

    /** Make it before any node starts. */
    Elections(Simulator simulator) {
        this.simulator = simulator;
        simulator.network().watchFrames(this::onFrame);
    }

    private void onFrame(Connection connection, byte[] bytes) {
        Integer target = linkTargets.get(connection);
        if (target == null) {
            linkTargets.put(connection, linkTarget(bytes));
        } else if (target != 0 && bytes.length > 0) {
            PeerFrame frame = PeerCodec.read(bytes);
            for (PeerMessage message : frame.messages()) {
                if (message instanceof PeerMessage.ForRaft(long range, RaftMessage raft)) {
                    check(frame, target, new Term(range, raft.term()), raft);
                }
            }
        }
    }

    private static int linkTarget(byte[] firstFrame) {
        try {
            return Hello.read(firstFrame).linkTo();
        } catch (StillframeException refusal) {
            return 0;
        }
    }

    private void check(PeerFrame frame, int to, Term term, RaftMessage message) {
        switch (message) {
            case RaftMessage.Append _ -> requireOne(leadingRuns, term, frame.incarnation());
            case RaftMessage.VoteReply reply
            when reply.granted() && reply.ballot() != RaftMessage.Ballot.PRE_VOTE ->
                requireOne(candidates, new Vote(term, frame.from()), to);
            default -> {}
        }
    }

    private <K, V> void requireOne(Map<K, V> seen, K key, V value) {
        V earlier = seen.putIfAbsent(key, value);
        if (earlier != null && !earlier.equals(value)) {
            simulator.fail(key + " went to both " + earlier + " and " + value, new IllegalStateException());
        }
    }
}
