package io.stillframe.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget node = new MemoryBudget("node", 100);
    private final MemoryBudget first = node.branch("first", 60);
    private final MemoryBudget second = node.branch("second", 60);

    @Test
    void branchesStayWithinTheirOwnLimitAndTheirParents() {
        assertThat(first.tryTake(60)).isTrue();
        assertThat(first.tryTake(1)).isFalse();
        assertThat(second.tryTake(41)).isFalse();
        assertThat(second.heldBytes()).isZero();
        assertThat(second.tryTake(40)).isTrue();
        assertThat(second.isFull()).isTrue();
    }

    @Test
    void anAmountOverTheLimitPassesOnlyAlone() {
        first.take(1);
        CompletableFuture<Reservation> large = second.reserve(500);
        assertThat(large).isNotDone();
        first.release(1);
        assertThat(large).isDone();
        assertThat(first.tryTake(1)).isFalse();
    }

    @Test
    void smallAmountsDoNotOvertakeALargeOneThatWaits() {
        Reservation held = node.reserve(50).join();
        CompletableFuture<Reservation> large = node.reserve(100);
        CompletableFuture<Reservation> small = node.reserve(1);
        assertThat(node.tryTake(1)).isFalse();
        held.close();
        assertThat(small).isNotDone();
        large.join().resize(99);
        assertThat(small).isDone();
    }

    @Test
    void aBranchThatIsStuckDoesNotHoldUpAnother() {
        first.take(60);
        CompletableFuture<Reservation> stuck = first.reserve(10);
        assertThat(second.reserve(40)).isDone();
        assertThat(stuck).isNotDone();
    }

    @Test
    void aCancelledWaitHoldsNothingAnywhere() {
        first.take(60);
        CompletableFuture<Reservation> atTheParent = second.reserve(50);
        CompletableFuture<Reservation> atTheBranch = second.reserve(50);
        CompletableFuture<Reservation> behind = node.reserve(10);
        atTheBranch.cancel(false);
        atTheParent.cancel(false);
        assertThat(behind).isDone();
        assertThat(second.heldBytes()).isZero();
        assertThat(node.heldBytes()).isEqualTo(70);
    }

    @Test
    void aReservationIsGivenBackOnce() {
        Reservation reservation = first.reserve(10).join();
        reservation.resize(80);
        assertThat(node.heldBytes()).isEqualTo(80);
        reservation.close();
        reservation.close();
        reservation.resize(5);
        assertThat(node.heldBytes()).isZero();
    }

    @Test
    void manyThreadsNeverPassTheLimitAndNoWaiterIsLost() {
        AtomicLong inUse = new AtomicLong();
        IntStream.range(0, 50_000).parallel().forEach(i -> {
            int bytes = ThreadLocalRandom.current().nextInt(1, 60);
            try (Reservation _ = (i % 2 == 0 ? first : second).reserve(bytes).join()) {
                assertThat(inUse.addAndGet(bytes)).isLessThanOrEqualTo(100);
                inUse.addAndGet(-bytes);
            }
        });
        assertThat(node.heldBytes()).isZero();
    }

    @Test
    void greedyAccountsLeaveRoomForAModestOne() {
        List<Account> greedy = List.of(new Account(node), new Account(node), new Account(node));
        for (int turn = 0; turn < 100; turn++) {
            greedy.forEach(account -> account.tryTake(1));
        }

        assertThat(greedy).extracting(Account::heldBytes).containsOnly(25L);
        assertThat(new Account(node).tryTake(1)).isTrue();
    }
}
