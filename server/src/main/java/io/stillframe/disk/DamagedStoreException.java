package io.stillframe.disk;

import org.jspecify.annotations.Nullable;

/** The store's files are not what was written. What they held must be copied from other replicas. */
public final class DamagedStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean confined;

    public DamagedStoreException(String what, @Nullable Throwable cause) {
        this("The store is damaged: " + what + ".", cause, false);
    }

    private DamagedStoreException(String message, @Nullable Throwable cause, boolean confined) {
        super(message, cause);
        this.confined = confined;
    }

    public static DamagedStoreException confined(String what, @Nullable Throwable cause) {
        return new DamagedStoreException("The store is damaged: " + what + ".", cause, true);
    }

    /** Whether the store can tell which keys it costs. Otherwise the whole node has to be rebuilt. */
    public boolean isConfined() {
        return confined;
    }
}
