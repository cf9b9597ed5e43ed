package io.stillframe.protocol;

/** A refusal or failure, with a message that gives the cause and, where there is one, the remedy. */
public class StillframeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final String reason;

    public StillframeException(ErrorCode code, String reason) {
        super(reason);
        this.code = code;
        this.reason = reason;
    }

    public ErrorCode code() {
        return code;
    }

    @Override
    public String getMessage() {
        return reason;
    }
}
