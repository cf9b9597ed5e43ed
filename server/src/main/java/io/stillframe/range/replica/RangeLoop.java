package io.stillframe.range.replica;

import io.stillframe.runtime.Loop;
import java.util.random.RandomGenerator;

/**
 * A strand of the node's loop, and what the replicas on it share.
 *
 * @param number from 0
 */
public record RangeLoop(int number, Loop strand, ReplicaScheduler scheduler, MarkTable marks, RandomGenerator random) {}
