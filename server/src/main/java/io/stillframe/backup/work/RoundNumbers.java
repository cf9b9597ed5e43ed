package io.stillframe.backup.work;

/** Nodes know work by its job's number. Rounds of continuous backup are no jobs, and use the numbers below zero. */
public final class RoundNumbers {
    private static final long BEYOND_SCHEDULES = 1L << 40;

    private RoundNumbers() {}

    /** The level is 0 for the shortest rounds, and 1 for those that fold them. */
    public static long of(long schedule, int level) {
        return -(2 * schedule + level);
    }

    /** For the part of a shortest round that reads the keys of restores and imports. */
    public static long ofLoadedRows(long schedule) {
        return of(BEYOND_SCHEDULES + schedule, 0);
    }

    public static boolean isOfLoadedRows(long job) {
        return isUrgent(job) && job <= ofLoadedRows(0);
    }

    public static boolean isRound(long job) {
        return job < 0;
    }

    /** How much a disaster would lose depends on how soon these end. */
    public static boolean isUrgent(long job) {
        return isRound(job) && job % 2 == 0;
    }
}
