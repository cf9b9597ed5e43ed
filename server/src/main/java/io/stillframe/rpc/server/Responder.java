package io.stillframe.rpc.server;

import io.stillframe.runtime.LoopThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has one connection's own loop send the answers that other loops give. They cross in one batch, once the other loop has
 * done the work in hand, so that they share a wake-up and a packet. A worker sends its answers itself, since they are large.
 */
final class Responder implements Executor {
    private final Thread homeThread = Thread.currentThread();
    private final Executor home = LoopThread.currentLoop();
    private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean announced = new AtomicBoolean();

    @Override
    public void execute(Runnable answer) {
        if (Thread.currentThread() == homeThread || !LoopThread.isCurrent()) {
            answer.run();
            return;
        }
        answers.add(answer);
        if (!announced.get() && announced.compareAndSet(false, true)) {
            LoopThread.afterThisTurn(() -> home.execute(this::sendAll));
        }
    }

    private void sendAll() {
        announced.set(false);
        for (Runnable answer = answers.poll(); answer != null; answer = answers.poll()) {
            answer.run();
        }
    }
}
