package io.stillframe.access;

import java.util.concurrent.CompletableFuture;

/** A node's lease on the rights that it knows. No withdrawal of one is answered while the lease lasts. Any thread may ask. */
@FunctionalInterface
public interface Warrant {
    /** By all that the node has heard of the time. That lags if its clock has just missed a pause. */
    boolean isHeld();

    /** The cluster time at which it ends, against which a leader can check a write's stamp. */
    default long end() {
        return Long.MAX_VALUE;
    }

    /** Completes once another node has told the time since this call. */
    default CompletableFuture<?> hearTime() {
        return CompletableFuture.allOf();
    }

    /** Completes once the node has every change of rights that was made before this call. */
    default CompletableFuture<?> renew() {
        return CompletableFuture.allOf();
    }
}
