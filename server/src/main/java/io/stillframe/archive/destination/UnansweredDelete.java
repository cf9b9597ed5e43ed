package io.stillframe.archive.destination;

/** A delete was sent and no answer came, so the store may yet carry it out. */
public final class UnansweredDelete extends ArchiveException {
    private static final long serialVersionUID = 1;

    public UnansweredDelete(ArchiveException cause) {
        super(String.valueOf(cause.getMessage()), true, cause);
    }
}
