package io.stillframe.importer;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;

/** Refusals of a file. */
final class BadInput {
    private BadInput() {}

    static StillframeException of(String problem) {
        return new StillframeException(ErrorCode.ERR, problem);
    }

    static StillframeException at(long line, String problem) {
        return of("line " + line + ": " + problem);
    }
}
