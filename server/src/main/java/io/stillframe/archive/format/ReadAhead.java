package io.stillframe.archive.format;

/**
 * How one backup of a chain is fetched.
 *
 * @param fetchBytes the most that one request takes, unless a single block is larger
 * @param early whether further requests are made while the last one's bytes are in use. That holds twice the memory
 */
public record ReadAhead(int fetchBytes, boolean early) {
    public long heldBytes() {
        return early ? 2L * fetchBytes : fetchBytes;
    }
}
