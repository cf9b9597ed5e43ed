package io.stillframe.workload;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.workload.Acknowledged.Known;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Does each kind of operation for one thread, and fails it with {@link WrongAnswer} if its answer cannot be right. */
final class Operations {
    private static final int TRANSFER_AMOUNT_MAX = 100;

    private final Run run;
    private final KeyChooser chooser;
    private final Payments payments;
    private final Bank bank;

    /** A key that must exist, with what had been acknowledged for it when an operation began. */
    private record Target(long number, Key key, Known before) {}

    Operations(Run run) {
        this.run = run;
        chooser = new KeyChooser(run.data.keys, run.traffic);
        payments = new Payments(run, chooser);
        bank = new Bank(run, chooser);
    }

    CompletableFuture<?> start(Kind kind, Driver driver, Runnable onSecondRequest) {
        return switch (kind) {
            case GET -> get(driver, target(chooser.forRead()));
            case ABSENT -> getAbsent(driver);
            case MULTIGET -> multiGet(driver);
            case SCAN -> scan(driver, Direction.FORWARD);
            case REVERSE -> scan(driver, Direction.REVERSE);
            case ASOF -> getAsOf(driver);
            case PUT -> put(driver);
            case CONDITIONAL -> putIfUnchanged(driver, onSecondRequest);
            case TRANSFER -> transfer(driver);
            case INCREMENT -> increment(driver);
            case INSERT -> payments.insert(driver);
            case DELETE -> payments.delete(driver);
            case CREDIT -> payments.credit(driver);
            case PAY -> bank.pay(driver, /* withFee= */ false);
            case CHARGE -> bank.pay(driver, /* withFee= */ true);
        };
    }

    private Target target(long number) {
        return new Target(number, run.keys.account(number), run.acknowledged.newest(number));
    }

    private CompletableFuture<Version> get(Driver driver, Target target) {
        return driver.get(target.key()).thenApply(found -> checked(target, found));
    }

    private CompletableFuture<?> getAbsent(Driver driver) {
        Key key = run.keys.absent(chooser.loaded());
        return driver.get(key).thenAccept(found -> {
            if (found.isLive()) {
                throw new WrongAnswer(key, "has a value, but was never written");
            }
        });
    }

    private CompletableFuture<?> multiGet(Driver driver) {
        List<Target> targets = new ArrayList<>();
        while (targets.size() < run.traffic.batch) {
            targets.add(target(chooser.forRead()));
        }
        return driver.multiGet(targets.stream().map(Target::key).toList())
                .thenAccept(found -> checkAll(targets, found));
    }

    private CompletableFuture<?> scan(Driver driver, Direction direction) {
        long first = chooser.loaded();
        List<Target> targets = LongStream.range(first, Math.min(first + run.traffic.batch, run.data.keys))
                .mapToObj(this::target)
                .toList();
        Span span = new Span(targets.getFirst().key(), targets.getLast().key().next());
        return driver.scan(span, direction)
                .thenAccept(found -> checkAll(
                        targets,
                        direction.arrange(found).stream()
                                .filter(row -> run.keys.isAccount(row.key()))
                                .toList()));
    }

    private CompletableFuture<?> getAsOf(Driver driver) {
        long asOf = run.pastTimestamp;
        Target newest = target(chooser.loaded());
        Target then =
                newest.before().timestamp() <= asOf ? newest : new Target(newest.number(), newest.key(), Known.NOTHING);
        return driver.getAsOf(then.key(), asOf).thenAccept(found -> {
            if (checked(then, found).timestamp() > asOf) {
                throw new WrongAnswer(then.key(), "as of " + asOf + " has a version from " + found.timestamp());
            }
        });
    }

    private CompletableFuture<?> put(Driver driver) {
        Target target = target(chooser.forPut());
        long writeId = run.newWriteId();
        return driver.put(target.key(), newValue(target, writeId)).whenComplete((timestamp, failure) -> {
            if (failure == null) {
                onWritten(target, timestamp, writeId);
            } else {
                onFailed(target, writeId, failure);
            }
        });
    }

    private CompletableFuture<?> putIfUnchanged(Driver driver, Runnable onRead) {
        Target target = target(chooser.loaded());
        return get(driver, target).thenCompose(found -> {
            onRead.run();
            long writeId = run.newWriteId();
            return driver.putIfVersion(target.key(), newValue(target, writeId), found.timestamp())
                    .whenComplete((timestamp, failure) -> {
                        if (failure != null) {
                            onFailed(target, writeId, failure);
                        } else if (timestamp.isPresent()) {
                            onSwapped(target, found, timestamp.getAsLong(), writeId);
                        }
                    });
        });
    }

    private CompletableFuture<?> transfer(Driver driver) {
        long number = chooser.loaded();
        Key from = run.keys.balance(number, "debit");
        return driver.transfer(from, run.keys.balance(number, "credit"), 1 + chooser.below(TRANSFER_AMOUNT_MAX))
                .thenAccept(balances -> {
                    if (balances.get(0) + balances.get(1) != 0) {
                        throw new WrongAnswer(from, "and its credit do not add up to 0: " + balances);
                    }
                });
    }

    private CompletableFuture<?> increment(Driver driver) {
        int counter = chooser.below(run.traffic.counters);
        Key key = Keys.counter(counter);
        long before = run.counters.get(counter);
        return driver.increment(key).thenAccept(count -> {
            long highest = run.counters.getAndAccumulate(counter, count, Math::max);
            if (count <= before || count == highest) {
                throw new WrongAnswer(key, "was incremented to " + count + " after it had reached " + highest);
            }
        });
    }

    private byte[] newValue(Target target, long writeId) {
        return Values.create(target.number(), writeId, run.data.valueBytes);
    }

    private void onWritten(Target target, long timestamp, long writeId) {
        run.onWritten(target.number(), timestamp, writeId);
        chooser.onAcknowledged(target.number());
        long before = target.before().timestamp();
        if (timestamp != Driver.NO_TIMESTAMP && timestamp <= before) {
            throw new WrongAnswer(target.key(), "was written at " + timestamp + ", after a version from " + before);
        }
    }

    private void onSwapped(Target target, Version found, long timestamp, long writeId) {
        Known newest = run.acknowledged.newest(target.number());
        long expected = found.timestamp();
        long between = newest.timestamp();
        onWritten(target, timestamp, writeId);
        if (between > expected
                && between < timestamp
                && newest.writeId() != Values.writeId(requireNonNull(found.value()))) {
            throw new WrongAnswer(
                    target.key(), "passed for unchanged since " + expected + ", but changed at " + between);
        }
    }

    /** Any other refusal promises that nothing was written, and a check of the record holds the store to that. */
    private void onFailed(Target target, long writeId, Throwable failure) {
        if (!(Futures.unwrap(failure) instanceof StillframeException refusal) || refusal.code() == ErrorCode.UNKNOWN) {
            run.onOutcomeUnknown(target.number(), writeId);
        }
    }

    private void checkAll(List<Target> targets, List<Version> found) {
        if (found.size() != targets.size()) {
            throw new WrongAnswer(
                    targets.getFirst().key(), "starts a read of " + targets.size() + " keys that gave " + found.size());
        }
        for (int i = 0; i < targets.size(); i++) {
            checked(targets.get(i), found.get(i));
        }
    }

    private Version checked(Target target, Version found) {
        long writeId = intactWriteId(target, found.key(), found.value());
        Known before = target.before();
        if (found.timestamp() == Driver.NO_TIMESTAMP) {
            return found;
        }
        if (found.timestamp() > before.timestamp()) {
            run.acknowledged.onRead(target.number(), found.timestamp(), writeId);
        } else if (found.timestamp() < before.timestamp() && writeId != before.writeId()) {
            // The same write may have a version of its own in each cluster of a switchover.
            throw new WrongAnswer(
                    target.key(),
                    "is stale: it is from " + found.timestamp() + ", after " + before.timestamp() + " had been seen");
        } else if (writeId != before.writeId()) {
            throw new WrongAnswer(target.key(), "has had two values at " + found.timestamp());
        }
        return found;
    }

    private static long intactWriteId(Target target, Key key, byte @Nullable [] value) {
        if (value == null) {
            throw new WrongAnswer(target.key(), "is missing (was it loaded, with the same --keys and --key-bytes?)");
        }
        if (!key.equals(target.key()) || !Values.isIntact(target.number(), value)) {
            throw new WrongAnswer(target.key(), "has a value that was never written to it");
        }
        return Values.writeId(value);
    }
}
