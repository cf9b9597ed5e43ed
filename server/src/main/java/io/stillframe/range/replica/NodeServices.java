package io.stillframe.range.replica;

import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.wal.Wal;

/** What a node has one of, whichever loop runs a replica: its log, its time, and its standing with its peers. */
public record NodeServices(
        Wal wal,
        CatchUpPace catchUp,
        Liveness liveness,
        Vouching vouching,
        NodeHealth health,
        ReplicaWalk walk,
        ReplicaSets sets,
        ClusterClock clock,
        Timelines timelines) {}
