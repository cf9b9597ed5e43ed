package io.stillframe.range.olddisk;

/** How far a peer has seen the log of the node that asked. */
public record Sighting(int peer, long position) {}
