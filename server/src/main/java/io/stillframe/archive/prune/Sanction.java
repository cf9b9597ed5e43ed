package io.stillframe.archive.prune;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** On whose word backups go that have moments of their own. It keeps the record of that, and may be withdrawn at any time. */
public interface Sanction {
    /** For a caller that has recorded the ids itself, and for rounds whose moments all stay. */
    Sanction GIVEN = _ -> {};

    /** Asked once something could go. If not, nothing does, and the caller may try again. */
    default boolean isInForce() {
        return true;
    }

    /** Records that these are about to go. It may throw to keep them. */
    void announce(List<String> ids);

    /** Runs the write that unlists them, or throws. The reading of the log that this write must follow is already made. */
    default void offer(Runnable entry) {
        entry.run();
    }

    /** Follows each announcement that returned. */
    default void onEnded(List<String> ids, @Nullable RuntimeException failure) {}
}
