package io.stillframe.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.history.Tags;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a node's {@code EXEC}s in the branch of history in which their keys were watched. After a repair a key can have the watched
 * version again, though the client has read a later one. So none begins once the tag has changed, and a repair opens no key while
 * an earlier one may still land. Any thread may use it.
 */
public final class WatchedWrites {
    static final WatchedWrites UNTAGGED = new WatchedWrites(() -> 0);

    private final IntSupplier presentTag;
    private final AtomicIntegerArray underWay = new AtomicIntegerArray(Tags.COUNT);

    /** @param presentTag gives 0 while it is not known */
    public WatchedWrites(IntSupplier presentTag) {
        this.presentTag = presentTag;
    }

    int presentTag() {
        return presentTag.getAsInt();
    }

    /** Starts the write only if the tag is the present one. */
    <T> CompletableFuture<T> runUnder(int tag, Supplier<CompletableFuture<T>> write, T otherwise) {
        // It counts first, so either it sees a new tag or the repair sees it.
        underWay.incrementAndGet(tag);
        return completedFuture(tag == presentTag())
                .thenCompose(isPresent -> isPresent ? write.get() : completedFuture(otherwise))
                .whenComplete((_, _) -> underWay.decrementAndGet(tag));
    }

    /** Whether none that was watched under another tag than the present one can land any more. */
    public boolean earlierOnesHaveEnded() {
        int present = presentTag();
        return IntStream.range(0, Tags.COUNT).allMatch(tag -> tag == present || underWay.get(tag) == 0);
    }
}
