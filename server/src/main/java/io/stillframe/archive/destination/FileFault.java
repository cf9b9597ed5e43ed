package io.stillframe.archive.destination;

/** The store has answered, and a file is not as it was written. Whoever catches this adds the remedy. */
public final class FileFault extends ArchiveException {
    private static final long serialVersionUID = 1;

    public FileFault(String message) {
        super(message, false, null);
    }
}
