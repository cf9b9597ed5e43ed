package io.stillframe.meta;

/**
 * A node's row.
 *
 * @param token a random name that its disk was given when empty, so that asking twice to join gives one id
 * @param version rises with each change to any member, so that nodes fetch only what is new
 */
public record Member(int id, String token, String address, String zone, NodeStatus.State state, long version) {}
