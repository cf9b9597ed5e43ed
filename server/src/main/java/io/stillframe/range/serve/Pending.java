package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.Waiter;

/** A request in the {@link WaitingRoom}. It follows its key through splits and merges, and is answered exactly once. */
abstract class Pending implements Waiter, Runnable {
    final Key key;

    /** A timestamp that the clock must reach first, or 0. */
    final long notBefore;

    private final WaitingRoom room;

    Pending(WaitingRoom room, Key key, long notBefore) {
        this.room = room;
        this.key = key;
        this.notBefore = notBefore;
    }

    /** Returns false if it must wait for the replica to change. Otherwise it has seen to its answer. */
    abstract boolean tryAt(Replica replica);

    @Override
    public final void run() {
        room.place(this);
    }

    @Override
    public final boolean advance(Replica replica) {
        if (!replica.shape().span().contains(key)) {
            room.place(this);
        } else if (!tryAt(replica)) {
            if (room.isWorthWaitingAt(replica)) {
                return false;
            }
            abandon();
        }
        return true;
    }

    @Override
    public final boolean isConfined() {
        return true;
    }

    @Override
    public final void abandon() {
        answer(new Response.Redirect(null));
    }

    /** For a request that ends here, before it has been tried. */
    void answer(Response response) {
        send(room.routed(key, response));
    }

    abstract void send(Response response);
}
