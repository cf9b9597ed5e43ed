package io.stillframe.access;

/** Takes events from any thread, and never waits. */
public interface AuditLog {
    void record(AuditEvent event);
}
