package io.stillframe.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads under equal leases share a wait. */
class LeaseEqualityTest {
    private final Promises promises = new Promises() {
        @Override
        public long givenTo(int node) {
            return NO_EPOCH;
        }

        @Override
        public long heldFrom(int node) {
            return NO_EPOCH;
        }

        @Override
        public long heldAfter(int node, long steadyNanos) {
            return NO_EPOCH;
        }

        @Override
        public boolean mayVote() {
            return true;
        }
    };

    @Test
    void leasesAreEqualOnlyIfTheyRestOnTheSamePromises() {
        Lease lease = new Lease(promises, new int[] {2, 3}, new long[] {20, 30}, 1);
        Lease reordered = new Lease(promises, new int[] {3, 2}, new long[] {30, 20}, 1);

        assertThat(lease).isEqualTo(reordered).hasSameHashCodeAs(reordered);
        assertThat(Stream.of(
                        new Lease(promises, new int[] {3, 2}, new long[] {20, 30}, 1),
                        new Lease(promises, new int[] {2, 4}, new long[] {20, 30}, 1),
                        new Lease(promises, new int[] {2, 3}, new long[] {20, 30}, 2),
                        new Lease(promises, new int[] {2, 3, 4}, new long[] {20, 30, 40}, 1)))
                .noneMatch(lease::equals);
    }
}
