package io.stillframe.environment;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The shares of a node's limit on open files, in hundredths. What is left over is for the log, the links between nodes
 * and the JVM, since a node that cannot open its log's next file has to stop.
 */
public enum OpenFiles {
    SEGMENTS(50),
    REDIS_CLIENTS(20),
    NATIVE_CLIENTS(10),
    HTTP_CLIENTS(3),
    /** On each port, beyond its clients' share: connections that have yet to say who they are. */
    STRANGERS(1);

    /** For a system that does not tell its limit. */
    private static final int LIMIT_ASSUMED = 1024;

    private final int percent;

    OpenFiles(int percent) {
        this.percent = percent;
    }

    public int max() {
        return of(
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        ? system.getMaxFileDescriptorCount()
                        : LIMIT_ASSUMED);
    }

    int of(long limit) {
        return (int) (Math.min(limit, Integer.MAX_VALUE) * percent / 100);
    }
}
