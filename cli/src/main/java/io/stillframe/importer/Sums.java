package io.stillframe.importer;

/** What some rows add up to, in any order. The bytes are those of keys and values. */
record Sums(long keys, long bytes, long checksum) {
    static final Sums NONE = new Sums(0, 0, 0);

    Sums plus(Sums other) {
        return new Sums(keys + other.keys, bytes + other.bytes, checksum + other.checksum);
    }
}
