package io.stillframe.backup.jobs;

/**
 * How a former source gets to its successor's state, in its job's plan.
 *
 * @param wholeFrom from when this cluster still has every version. The job keeps them from being collected
 */
record Rejoin(Fork fork, long wholeFrom) {
    boolean reachesFork() {
        return wholeFrom == fork.forkedAt();
    }
}
