package io.stillframe.archive.destination;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads again before it believes that a file is damaged or missing. A store, a proxy or a network card may spoil one
 * answer, and that must neither fail a job nor condemn a sound backup. See journal/bugs/one-bad-download-counts-as-damage.md.
 */
public final class Downloads {
    private static final int ATTEMPTS = 3;

    private Downloads() {}

    /** Runs a reading that downloads from the file and checks what it got. Its refusal stands only if it is repeated. */
    public static <T extends @Nullable Object> T checked(String name, Supplier<T> reading) {
        return checked(name, reading, reading);
    }

    /** The same where the first reading may be answered from a cache, which the others must go past. */
    public static <T extends @Nullable Object> T checked(String name, Supplier<T> first, Supplier<T> again) {
        ArchiveException refusal = null;
        for (int attempt = 1; ; attempt++) {
            try {
                T value = (attempt == 1 ? first : again).get();
                if (refusal != null) {
                    warn(name, "did not pass its checks");
                }
                return value;
            } catch (ArchiveException failure) {
                if (failure.mayPass() || attempt == ATTEMPTS) {
                    throw failure;
                }
                refusal = failure;
            }
        }
    }

    /** Runs a reading that gives null if the file is absent, for one to whom its absence is a fault. */
    public static <T> @Nullable T present(String name, Supplier<@Nullable T> reading) {
        T value = reading.get();
        for (int attempt = 1; value == null && attempt < ATTEMPTS; attempt++) {
            value = reading.get();
            if (value != null) {
                warn(name, "said that it is missing");
            }
        }
        return value;
    }

    /** As {@link Destination#readExpected}, but one answer does not make the file missing. */
    public static byte @Nullable [] expected(Destination destination, String name, long offset, int length) {
        return present(name, () -> destination.readExpected(name, offset, length));
    }

    private static void warn(String name, String fault) {
        // Not a static field, which every command that names a collection would pay for.
        LoggerFactory.getLogger(Downloads.class)
                .warn("A download of {} {}, but the next was sound. Check the store, and the way to it", name, fault);
    }
}
