package io.stillframe.archive.prune;

/**
 * What an operator has asked to be kept in one place.
 *
 * @param nanos every moment of this much running time; 0 keeps all
 */
public record Keep(long nanos, Tiers tiers) {
    public boolean prunes() {
        return nanos > 0;
    }

    /** For how long the store must leave a file alone, or 0 if the backups pile up. */
    public long neededNanos() {
        return prunes() ? Math.max(nanos, tiers.span().toNanos()) : 0;
    }

    boolean keepsAllThat(Keep other) {
        return !prunes() || (other.prunes() && nanos >= other.nanos && tiers.keepAllThat(other.tiers));
    }
}
