package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Write;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's transaction in {@link Dispatcher#lines}. It is in no order with those of the proxy's other callers, so thousands
 * could otherwise wait at a node for one key.
 */
final class ProxyTurn {
    private final WriteOperation<?> operation;
    private final Write write;
    private KeyLines.@Nullable Place place;
    private boolean awaited;

    /** Its anchor's range when it took that place. */
    private @Nullable Span linedUpIn;

    ProxyTurn(WriteOperation<?> operation, Write write) {
        this.operation = operation;
        this.write = write;
    }

    boolean isAwaited() {
        return awaited;
    }

    /** If it returns false, the operation has ended or will be woken. */
    boolean take(CachedRange range) {
        if (place != null && range.span.equals(linedUpIn)) {
            return place.hasTurn();
        }
        end();
        linedUpIn = range.span;
        place = operation.dispatcher.lines.join(operation.serial, KeyLines.heldAlone(write, range.span), () -> {
            endWait();
            operation.onKeysFree();
        });
        if (place.hasTurn()) {
            return true;
        }
        operation.problem = "another transaction held some of its keys";
        awaited = operation.dispatcher.inLines.tryTake(operation.bytes);
        if (!awaited) {
            operation.fail(ErrorCode.OVERLOADED, "too many transactions are waiting for keys; wait for some answers");
        }
        return false;
    }

    void markStuck() {
        if (place != null) {
            place.markStuck();
        }
    }

    /** Gives up the turn, or the wait for it. */
    void end() {
        KeyLines.Place left = place;
        place = null;
        endWait();
        if (left != null) {
            left.leave();
        }
    }

    private void endWait() {
        if (awaited) {
            awaited = false;
            operation.dispatcher.inLines.release(operation.bytes);
        }
    }
}
