package io.stillframe.workload;

/** One of several equal shares of the keys, counted from 1, so that many processes can load them together. */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(1, 1);

    public Part {
        if (index < 1 || index > count) {
            throw new IllegalArgumentException("a part must be between 1/N and N/N");
        }
    }

    long firstOf(long keys) {
        return keys * (index - 1) / count;
    }

    long endOf(long keys) {
        return keys * index / count;
    }

    public long sizeOf(long keys) {
        return endOf(keys) - firstOf(keys);
    }
}
