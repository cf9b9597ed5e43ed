package io.stillframe.range;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.FileReads;
import io.stillframe.environment.Environment;
import io.stillframe.protocol.StillframeException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the store and the background work that reads it: exports, copies, comparisons and sizing. That work
 * retries what fails, so without this a damaged block would be read around for ever.
 *
 * <p>Damage does not stop the node here, as it does under a request. A backup reads all nodes at once, and two holders
 * of a range must not give up their data in the same minute. See {@code journal/replica-audit.md}.
 */
public final class DamageWatch {
    private final Environment environment;
    private final CompletableFuture<String> found = new CompletableFuture<>();

    public DamageWatch(Environment environment) {
        this.environment = environment;
    }

    /** Notes damage, and stops the node if its disk fails or the store has a bug. The caller gets every failure too. */
    public <T extends @Nullable Object> T read(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (DamagedStoreException damage) {
            throw noted(damage);
        } catch (StillframeException refusal) {
            throw refusal;
        } catch (RuntimeException failure) {
            Path unread = FailedReadException.fileBehind(failure);
            if (unread != null && FileReads.isUnreadable(unread)) {
                throw noted(new DamagedStoreException("the disk cannot read " + unread, failure));
            }
            environment.halt(failure);
            throw failure;
        }
    }

    private DamagedStoreException noted(DamagedStoreException damage) {
        found.complete(String.valueOf(damage.getMessage()));
        return damage;
    }

    /** Completes with the first damage that was met. */
    public CompletableFuture<String> found() {
        return found.copy();
    }
}
