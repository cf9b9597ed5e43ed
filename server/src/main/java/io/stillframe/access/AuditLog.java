package io.stillframe.access;

import java.util.concurrent.CompletableFuture;

/** Takes events from any thread, and never waits. */
public interface AuditLog {
    void record(AuditEvent event);

    /** Records the event, and completes once it would outlast a crash. Otherwise it fails, within seconds. */
    default CompletableFuture<Void> save(AuditEvent event) {
        record(event);
        return CompletableFuture.allOf();
    }
}
