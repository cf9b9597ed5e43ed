package io.stillframe.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the bytes that one kind of work holds at once. Any thread may use it, and no method blocks.
 *
 * <p>Budgets form a tree. What a {@linkplain #branch branch} holds counts against its parent too, so a job or a
 * connection can be given a limit of its own, and any number of them still stay within the node's. Foreground work
 * {@linkplain #tryTake tries} and is refused. Background work {@linkplain #reserve waits}, oldest first.
 *
 * <p>An empty budget admits one amount of any size. Otherwise a legal request or file that is larger than a small
 * node's limit could never pass. So a budget holds at most its limit or one item, whichever is larger.
 *
 * <p>Do not wait for a budget while holding some of it, unless the part that is held comes back without the rest:
 * reserve the most that a step can need, and {@linkplain Reservation#resize give back} what it did not use. The
 * options that lost are in journal/memory-budgets.md.
 */
public final class MemoryBudget {
    private record Waiter(long bytes, CompletableFuture<Reservation> granted) {}

    private final String name;
    private final @Nullable MemoryBudget parent;
    private final AtomicLong heldBytes = new AtomicLong();

    /** Guarded by itself. */
    private final Queue<Waiter> waiters = new ArrayDeque<>(0);

    private volatile long limitBytes;
    private volatile boolean hasWaiters;

    /** Makes a budget with no parent. A node's own come from {@code NodeMemory}. */
    public MemoryBudget(String name, long limitBytes) {
        this(name, limitBytes, null);
    }

    private MemoryBudget(String name, long limitBytes, @Nullable MemoryBudget parent) {
        this.name = name;
        this.limitBytes = limitBytes;
        this.parent = parent;
    }

    /** A budget within this one. Branches' limits may add up to more than this one's, and a branch needs no closing. */
    public MemoryBudget branch(String branchName, long branchLimitBytes) {
        return new MemoryBudget(branchName, Math.min(branchLimitBytes, limitBytes), this);
    }

    /** Takes the bytes if they fit here and in every ancestor, and nothing is waiting there. */
    public boolean tryTake(long bytes) {
        if (hasWaiters || !tryTakeHere(bytes)) {
            return false;
        }
        if (parent == null || parent.tryTake(bytes)) {
            return true;
        }
        releaseHere(bytes);
        return false;
    }

    /** Counts memory that is in use already, even if that passes the limit. Later work then waits or is refused. */
    public void take(long bytes) {
        heldBytes.addAndGet(bytes);
        if (parent != null) {
            parent.take(bytes);
        }
    }

    public void release(long bytes) {
        if (parent != null) {
            parent.release(bytes);
        }
        releaseHere(bytes);
    }

    /** Like {@link #tryTake}, with a handle that gives the bytes back exactly once. */
    public @Nullable Reservation tryReserve(long bytes) {
        return tryTake(bytes) ? new Reservation(this, bytes) : null;
    }

    /** Like {@link #take}, with a handle that gives the bytes back exactly once. */
    public Reservation reserveRegardless(long bytes) {
        take(bytes);
        return new Reservation(this, bytes);
    }

    /**
     * Waits for the bytes, behind all that asked before. The future completes on whichever thread made room, so go on
     * with {@code thenAcceptAsync}. Cancelling this very future gives up its place.
     */
    public CompletableFuture<Reservation> reserve(long bytes) {
        Waiter waiter = new Waiter(bytes, new CompletableFuture<>());
        synchronized (waiters) {
            waiters.add(waiter);
            hasWaiters = true;
        }
        waiter.granted().exceptionally(unused -> {
            forget(waiter);
            return null;
        });
        admitWaiters();
        return waiter.granted();
    }

    public String name() {
        return name;
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** A lower limit takes nothing back. */
    public void setLimitBytes(long bytes) {
        limitBytes = bytes;
        admitWaiters();
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** Whether this budget or an ancestor is at its limit. */
    public boolean isFull() {
        return heldBytes.get() >= limitBytes || (parent != null && parent.isFull());
    }

    /** Takes any amount while less than the mark is held here, whatever the ancestors hold. */
    boolean tryTakeBelow(long markBytes, long bytes) {
        for (long held = heldBytes.get(); held < markBytes; held = heldBytes.get()) {
            if (heldBytes.compareAndSet(held, held + bytes)) {
                if (parent != null) {
                    parent.take(bytes);
                }
                return true;
            }
        }
        return false;
    }

    private boolean tryTakeHere(long bytes) {
        while (true) {
            long held = heldBytes.get();
            if (held > 0 && bytes > limitBytes - held) {
                return false;
            }
            if (heldBytes.compareAndSet(held, held + bytes)) {
                return true;
            }
        }
    }

    private void releaseHere(long bytes) {
        heldBytes.addAndGet(-bytes);
        if (hasWaiters) {
            admitWaiters();
        }
    }

    private void forget(Waiter waiter) {
        synchronized (waiters) {
            waiters.remove(waiter);
        }
        admitWaiters();
    }

    private void admitWaiters() {
        List<Waiter> admitted = new ArrayList<>();
        synchronized (waiters) {
            while (!waiters.isEmpty() && tryTakeHere(waiters.element().bytes())) {
                admitted.add(waiters.remove());
            }
            hasWaiters = !waiters.isEmpty();
        }
        admitted.forEach(this::askParent);
    }

    /** A waiter keeps its room here while it waits above, so one branch cannot fill its parent's queue. */
    private void askParent(Waiter waiter) {
        if (parent == null) {
            grant(waiter);
            return;
        }
        CompletableFuture<Reservation> above = parent.reserve(waiter.bytes());
        above.whenComplete((unused, cancelled) -> {
            if (cancelled == null) {
                grant(waiter);
            } else {
                releaseHere(waiter.bytes());
            }
        });
        waiter.granted().whenComplete((unused, unusedFailure) -> above.cancel(false));
    }

    private void grant(Waiter waiter) {
        Reservation reservation = new Reservation(this, waiter.bytes());
        if (!waiter.granted().complete(reservation)) {
            reservation.close();
        }
    }
}
