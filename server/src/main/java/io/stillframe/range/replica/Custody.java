package io.stillframe.range.replica;

/** One hold on a replica. Nothing else can end that hold, and this can end no other. */
public final class Custody {
    public enum Reason {
        COLD_KEYS,
        LARGE_WRITE,
        LACK_OF_ROOM,
        MERGE,
        COPY,
        REMNANT,
        REPAIR
    }

    public final Replica replica;
    private final Reason reason;

    Custody(Replica replica, Reason reason) {
        this.replica = replica;
        this.reason = reason;
    }

    public void letGo() {
        replica.letGo(this);
    }

    /** Lets it go, to apply what was committed meanwhile. */
    public void resume() {
        letGo();
        replica.retryApplying();
    }

    @Override
    public String toString() {
        return reason.name();
    }
}
