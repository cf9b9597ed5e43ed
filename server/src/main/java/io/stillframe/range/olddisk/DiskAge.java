package io.stillframe.range.olddisk;

/** What a machine can tell of whether a node's files hold all that the node ever acknowledged. */
public enum DiskAge {
    /** The machine has stayed up since the node last ran, and remembers nothing that the files lack. */
    CURRENT,
    /** Nothing is known, as after a reboot. The disk may have been rolled back to a snapshot. */
    UNKNOWN,
    /** The files are a copy. */
    COPIED,
    /** The machine remembers that the log had more on disk than it has now. */
    OLD
}
