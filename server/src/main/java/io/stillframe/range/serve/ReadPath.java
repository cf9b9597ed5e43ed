package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.ReadTimer;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.Waiter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a read may be answered, and has {@link Reads} answer it. Most are answered on the thread that brought
 * them. The rest go to the range loop, to wait for their {@link EarlierWrites}, a lease or a seal.
 */
final class ReadPath {
    /** As long as a write may take, since a read that began again would find new writes in flight. */
    private static final Knob WRITES_PATIENCE = Knob.time("wait for earlier writes", Duration.ofSeconds(4));

    private final LocalNode node;
    private final ClusterClock clock;
    private final ReplicaTable replicas;
    private final Reads reads;
    private final WaitingRoom room;
    private final CommitWait commitWait;

    ReadPath(ReplicaServices services, ReplicaTable replicas, Reads reads, WaitingRoom room, CommitWait commitWait) {
        this.node = services.node();
        this.clock = services.clock();
        this.replicas = replicas;
        this.reads = reads;
        this.room = room;
        this.commitWait = commitWait;
    }

    /** Any thread. */
    void serve(Request request, Consumer<Response> caller) {
        // The clock comes first: a write that has no mark afterwards is stamped above what it showed.
        ClusterClock.Passed passed = request instanceof Request.Get get && get.wantsValidity()
                ? clock.passed()
                : ClusterClock.Passed.NOTHING;
        Replica replica = replicas.floor(request.routingKey());
        if (replica == null) {
            caller.accept(new Response.Redirect(null));
            return;
        }
        start(
                replica,
                new Read(request, passed, EarlierWrites.of(request, replica, replicas), false),
                caller instanceof ReadTimer timer ? timer : null,
                response -> commitWait.answerRead(request, response, caller));
    }

    /**
     * Any thread. Reads the newest versions of one replica's keys for a write, whose own commit wait will cover them. The
     * values may be left out.
     */
    void lookUp(Replica replica, List<Key> keys, boolean afterEarlierWrites, Consumer<Response> reply) {
        Request get = new Request.Get(keys, Request.LATEST);
        EarlierWrites earlier = afterEarlierWrites ? EarlierWrites.of(get, replica, replicas) : EarlierWrites.NONE;
        start(replica, new Read(get, ClusterClock.Passed.NOTHING, earlier, true), null, reply);
    }

    private void start(Replica replica, Read read, @Nullable ReadTimer timer, Consumer<Response> reply) {
        if (read.earlier().awaited() != null || !reads.tryServe(replica, read, reply)) {
            room.submit(new PendingRead(read, timer, reply));
        }
    }

    private final class PendingRead extends Pending {
        private final Read read;
        private final @Nullable ReadTimer timer;

        PendingRead(Read read, @Nullable ReadTimer timer, Consumer<Response> reply) {
            super(room, read.request().routingKey(), read.sealNeeded(), reply);
            this.read = read;
            this.timer = timer;
        }

        @Override
        boolean tryAt(Replica replica) {
            Replica awaited = read.earlier().awaited();
            if (awaited != null) {
                awaited.await(new AfterEarlierWrites(), node.durationOf(WRITES_PATIENCE));
                return true;
            }
            replica.seal(notBefore);
            return reads.tryServe(replica, read, this::answer);
        }

        /** Waits at the replica that has the writes, which for a get of several ranges need not be its first. */
        private final class AfterEarlierWrites implements Waiter {
            @Override
            public boolean advance(Replica replica) {
                if (read.earlier().awaited() == replica) {
                    return false;
                }
                if (timer != null) {
                    timer.onEarlierWritesApplied();
                }
                room.place(PendingRead.this);
                return true;
            }

            @Override
            public void abandon() {
                PendingRead.this.abandon();
            }
        }
    }
}
