package io.stillframe.importer;

import java.nio.file.Path;

/**
 * What sorting may use.
 *
 * @param dir for temporary files
 * @param chunkBytes how much of the file a thread sorts at once. No row may be longer
 * @param runsMax how many sorted files are read side by side
 */
public record SortLimits(Path dir, int threads, int chunkBytes, int runsMax) {
    private static final int CHUNK_BYTES = 16 << 20;
    private static final int RUNS_MAX = 256;
    private static final int THREADS_MAX = 16;

    /** A chunk as text, as rows and as a list of them, and as much again for the collector. */
    private static final int HEAP_BYTES_PER_THREAD = 6 * CHUNK_BYTES;

    public static SortLimits ofThisProcess() {
        Runtime runtime = Runtime.getRuntime();
        long threads = Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
        return new SortLimits(
                Path.of(System.getProperty("java.io.tmpdir")),
                Math.clamp(threads, 1, THREADS_MAX),
                CHUNK_BYTES,
                RUNS_MAX);
    }
}
