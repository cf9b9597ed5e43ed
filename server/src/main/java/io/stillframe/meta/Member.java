package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A node's row.
 *
 * @param token a random name that its disk was given when empty, so that asking twice to join gives one id
 * @param version rises with each change to any member, so that nodes fetch only what is new
 * @param dead whether it was silent for {@link Setting#DEAD_AFTER}, and has not reported since
 */
public record Member(
        int id,
        String token,
        String address,
        String zone,
        NodeStatus.State state,
        long version,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dead) {
    public Member(int id, String token, String address, String zone, NodeStatus.State state, long version) {
        this(id, token, address, zone, state, version, false);
    }

    public Member withState(NodeStatus.State other) {
        return new Member(id, token, address, zone, other, version, dead);
    }

    public Member withVersion(long other) {
        return new Member(id, token, address, zone, state, other, dead);
    }

    public Member withDead(boolean other) {
        return new Member(id, token, address, zone, state, version, other);
    }
}
