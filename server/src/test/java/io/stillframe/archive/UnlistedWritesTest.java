package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Some stores drop a doubled slash from a key, but not from the prefix of a listing, which then shows nothing. */
class UnlistedWritesTest {
    private static final String FIRST_IDENTITY = Layout.IDENTITY + "/0000000001";

    @Test
    void aPlaceThatDoesNotListWhatItStoresIsRefusedEveryTime() {
        MemoryDestination destination = new MemoryDestination();
        AtomicInteger writes = new AtomicInteger();
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.LIST) {
                destination.files().clear();
            } else if (operation == Operation.PUT_IF_ABSENT && writes.getAndIncrement() > 0) {
                destination.files().put(FIRST_IDENTITY, new byte[0]);
            }
            if (writes.get() > 100) {
                fail("the claim never ends");
            }
        });
        Ownership ownership = new Archive(destination, null).ownership();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> ownership.claim(History.CLUSTER, false, new Random(1)))
                    .hasMessageContaining("does not list");
        }
    }
}
