package io.stillframe.workload;

import io.stillframe.protocol.Key;

/** The store gave an answer that breaks a promise. */
final class WrongAnswer extends RuntimeException {
    private static final long serialVersionUID = 1;

    WrongAnswer(Key key, String problem) {
        super(key + " " + problem, null, false, false);
    }
}
