package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a read's keys that were in flight when its lease was confirmed. The read waits for those and for no later one, so a
 * stream of writes cannot starve it. One thread at a time uses it.
 */
final class EarlierWrites {
    static final EarlierWrites NONE = new EarlierWrites(List.of());

    /** A mark to be applied; or with a key, a timestamp up to which its holds are to be written. */
    private record Due(Replica replica, long mark, @Nullable Key held) {
        boolean isOver() {
            if (held == null) {
                return replica.hasApplied(mark);
            }
            ReplicaView view = replica.view();
            return view.lease() == null || !view.held().mayWrite(held, mark);
        }
    }

    private final List<Due> dues;

    private EarlierWrites(List<Due> dues) {
        this.dues = dues;
    }

    /** Any thread. The replica is the routing key's. A read that waits for a seal has no use for marks. */
    static EarlierWrites of(Request request, Replica first, ReplicaTable replicas) {
        return switch (request) {
            case Request.Get get when get.asOf() == Request.LATEST -> of(get.keys(), Long.MAX_VALUE, first, replicas);
            case Request.Get get when get.isReread() -> of(get.keys(), get.asOf(), first, replicas);
            case Request.Scan scan when scan.asOf() == Request.LATEST -> NONE.and(first, first.marks.newest());
            default -> NONE;
        };
    }

    private static EarlierWrites of(List<Key> keys, long upTo, Replica first, ReplicaTable replicas) {
        EarlierWrites found = NONE;
        Replica replica = first;
        for (int i = 0; i < keys.size(); i++) {
            Key key = keys.get(i);
            if (i > 0 && (replica == null || !spanOf(replica).contains(key))) {
                replica = replicas.floor(key);
            }
            if (replica != null && !replica.hasApplied(Long.MAX_VALUE)) {
                found = found.and(replica, Math.min(upTo, replica.marks.of(key)));
            }
        }
        return found;
    }

    /** Any thread. The transactions that hold some of the read's keys, and may commit at or below the timestamp. */
    static EarlierWrites ofHolds(Request request, long upTo, ReplicaTable replicas) {
        Replica first = replicas.floor(request.routingKey());
        List<Key> keys = switch (request) {
            case Request.Get get -> get.keys();
            case Request.Scan scan when first != null -> first.view().held().unwrittenIn(scan.span(), upTo);
            default -> List.of();
        };
        List<Due> dues = new ArrayList<>(1);
        for (Key key : keys) {
            Replica replica = replicas.floor(key);
            if (replica != null && replica.view().held().mayWrite(key, upTo)) {
                dues.add(new Due(replica, upTo, key));
            }
        }
        return new EarlierWrites(dues);
    }

    private static Span spanOf(Replica replica) {
        return replica.view().shape().span();
    }

    private EarlierWrites and(Replica replica, long mark) {
        if (replica.hasApplied(mark)) {
            return this;
        }
        EarlierWrites more = this == NONE ? new EarlierWrites(new ArrayList<>(1)) : this;
        boolean sameRange = !dues.isEmpty() && dues.getLast().replica() == replica;
        more.dues.add(
                new Due(replica, sameRange ? Math.max(mark, dues.removeLast().mark()) : mark, null));
        return more;
    }

    /** A replica that has yet to apply some of them, or null. */
    @Nullable
    Replica awaited() {
        while (!dues.isEmpty()) {
            Due due = dues.getLast();
            if (!due.isOver()) {
                return due.replica();
            }
            dues.removeLast();
        }
        return null;
    }
}
