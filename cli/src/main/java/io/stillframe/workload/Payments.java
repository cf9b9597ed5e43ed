package io.stillframe.workload;

import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's writes that depend on what is stored: it inserts payments under new keys, deletes some of them later,
 * and credits accounts. Each fails with {@link WrongAnswer} if its answer cannot be right.
 */
final class Payments {
    /** A caller that is unsure sends its payment again, and the store must then turn it down. */
    private static final int DELETE_TRIES_MAX = 3;

    private static final int ONE_INSERT_REPEATED_IN = 16;

    private static final int REMEMBERED_MAX = 1 << 18;
    private static final long ABSENT = 0;

    private final Run run;
    private final KeyChooser chooser;

    /** Payments that this thread has inserted and not yet deleted, in no order. Nobody else writes to them. */
    private final List<Payment> inserted = new ArrayList<>();

    private record Payment(long account, long writeId, long timestamp) {}

    Payments(Run run, KeyChooser chooser) {
        this.run = run;
        this.chooser = chooser;
    }

    CompletableFuture<?> insert(Driver driver) {
        boolean repeats = !inserted.isEmpty() && chooser.below(ONE_INSERT_REPEATED_IN) == 0;
        return repeats ? insertAgain(driver, takeAny()) : insertNew(driver);
    }

    /** Inserts instead while it has nothing to delete. */
    CompletableFuture<?> delete(Driver driver) {
        if (inserted.isEmpty()) {
            return insertNew(driver);
        }
        return delete(driver, takeAny(), DELETE_TRIES_MAX);
    }

    /** A switchover gives the payment another version with the same value, and the way back may bring the first one back. */
    private CompletableFuture<Void> delete(Driver driver, Payment payment, int triesLeft) {
        Key key = keyOf(payment);
        return driver.deleteIfVersion(key, payment.timestamp())
                .thenCompose(timestamp -> timestamp.isPresent()
                        ? CompletableFuture.allOf()
                        : driver.get(key).thenCompose(found -> {
                            if (triesLeft == 1
                                    || found.timestamp() == Driver.NO_TIMESTAMP
                                    || !Arrays.equals(found.value(), valueOf(payment))) {
                                throw new WrongAnswer(key, "has lost its version from " + payment.timestamp());
                            }
                            return delete(
                                    driver,
                                    new Payment(payment.account(), payment.writeId(), found.timestamp()),
                                    triesLeft - 1);
                        }));
    }

    CompletableFuture<?> credit(Driver driver) {
        long account = chooser.loaded();
        Key key = run.keys.credits(account);
        long before = run.credits.newest(account).timestamp();
        return driver.increment(key).thenAccept(count -> {
            run.credits.onWritten(account, count, Values.LOADED);
            if (count <= before) {
                throw new WrongAnswer(key, "was incremented to " + count + " after it had reached " + before);
            }
        });
    }

    /** New keys fall evenly among all accounts, whatever the skew, as random payment ids would. */
    private CompletableFuture<?> insertNew(Driver driver) {
        Payment payment = new Payment(chooser.below(run.data.keys), run.newWriteId(), ABSENT);
        return driver.putIfVersion(keyOf(payment), valueOf(payment), ABSENT).thenAccept(timestamp -> {
            if (timestamp.isEmpty()) {
                throw new WrongAnswer(keyOf(payment), "passed for taken, but was never written");
            }
            remember(new Payment(payment.account(), payment.writeId(), timestamp.getAsLong()));
        });
    }

    private CompletableFuture<?> insertAgain(Driver driver, Payment payment) {
        return driver.putIfVersion(keyOf(payment), valueOf(payment), ABSENT).thenAccept(timestamp -> {
            if (timestamp.isPresent()) {
                throw new WrongAnswer(keyOf(payment), "was inserted twice, first at " + payment.timestamp());
            }
            remember(payment);
        });
    }

    private void remember(Payment payment) {
        if (inserted.size() == REMEMBERED_MAX) {
            takeAny();
        }
        inserted.add(payment);
    }

    private Payment takeAny() {
        Payment taken = inserted.set(chooser.below(inserted.size()), inserted.getLast());
        inserted.removeLast();
        return taken;
    }

    private Key keyOf(Payment payment) {
        return run.keys.payment(payment.account(), payment.writeId());
    }

    private byte[] valueOf(Payment payment) {
        return Values.create(payment.account(), payment.writeId(), run.data.valueBytes);
    }
}
