package io.stillframe.raft;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** Who is in a group. Learners get the log, and count for nothing else. */
public record Membership(List<Integer> voters, List<Integer> learners) {
    public static Membership decode(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        return new Membership(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
    }

    public byte[] encode() {
        return new ByteWriter(32)
                .writeList(voters, (out, node) -> out.writeVarint(node))
                .writeList(learners, (out, node) -> out.writeVarint(node))
                .toBytes();
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    public boolean isVoter(int node) {
        return voters.contains(node);
    }

    public boolean contains(int node) {
        return voters.contains(node) || learners.contains(node);
    }

    public List<Integer> all() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public Membership withLearner(int node) {
        return new Membership(voters, plus(learners, node));
    }

    public Membership withVoter(int node) {
        return new Membership(plus(voters, node), minus(learners, node));
    }

    public Membership without(int node) {
        return new Membership(minus(voters, node), minus(learners, node));
    }

    private static List<Integer> plus(List<Integer> nodes, int node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).sorted().toList();
    }

    private static List<Integer> minus(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
