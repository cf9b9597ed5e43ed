package io.stillframe.range.state;

/** What the comparison of running hashes says of a replica. It is stored. Unless it is trusted, it only logs entries and votes. */
public enum Trust {
    TRUSTED,
    /** The range's replicas differ, and no majority agrees yet. It goes on applying. */
    DISPUTED,
    /** A majority or an operator has contradicted it. That lasts until it has been copied again, or an operator chooses it. */
    DIFFERS,
    /** A repair has added versions that its log does not explain. That lasts until they are gone, or it has been copied again. */
    OVERTAKEN;

    /** Whether its rows are known not to be the range's, so that it applies nothing more. */
    public boolean isUnfit() {
        return this == DIFFERS || this == OVERTAKEN;
    }
}
