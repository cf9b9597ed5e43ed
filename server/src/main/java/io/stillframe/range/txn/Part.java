package io.stillframe.range.txn;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.hold.Access;
import io.stillframe.range.hold.KeyUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The conditions and steps of some adjacent keys of a transaction. Steps on different keys do not affect each other. */
final class Part {
    /** A condition, or a step with its place among the transaction's. */
    private record Item(
            Key key,
            @Nullable Condition condition,
            @Nullable Step step,
            int place) {}

    private final List<Item> items;

    private @Nullable Write write;

    private Part(List<Item> items) {
        this.items = items;
    }

    static Part whole(Write write) {
        List<Item> items =
                new ArrayList<>(write.conditions().size() + write.steps().size());
        for (Step step : write.steps()) {
            items.add(new Item(step.key(), null, step, items.size()));
        }
        for (Condition condition : write.conditions()) {
            items.add(new Item(condition.key(), condition, null, -1));
        }
        items.sort(Comparator.comparing(Item::key));
        return new Part(items);
    }

    /** Cuts it wherever the function, which gives a key's range, changes its answer. The parts are in key order. */
    List<Part> cut(Function<Key, ?> rangeOf) {
        List<Part> parts = new ArrayList<>(2);
        int from = 0;
        Object range = rangeOf.apply(firstKey());
        for (int i = 1; i < items.size(); i++) {
            Key key = items.get(i).key();
            Object next = key.equals(items.get(i - 1).key()) ? range : rangeOf.apply(key);
            if (!next.equals(range)) {
                parts.add(new Part(items.subList(from, i)));
                from = i;
                range = next;
            }
        }
        parts.add(new Part(items.subList(from, items.size())));
        return parts;
    }

    Key firstKey() {
        return items.getFirst().key();
    }

    Span span() {
        return new Span(firstKey(), items.getLast().key().next());
    }

    /** It goes on after a failed step, since only the coordinator can tell which of the transaction's is the first. */
    Write write() {
        if (write == null) {
            List<Condition> conditions = new ArrayList<>(0);
            List<Step> steps = new ArrayList<>(items.size());
            for (Item item : items) {
                if (item.step() != null) {
                    steps.add(item.step());
                } else {
                    conditions.add(requireNonNull(item.condition()));
                }
            }
            write = new Write(conditions, steps, true);
        }
        return write;
    }

    /** The keys that others may add to meanwhile, so that their sums are known only after the commit. */
    List<Key> sharedKeys() {
        List<Key> keys = new ArrayList<>(1);
        KeyUse.allOf(write()).forEach((key, use) -> {
            if (use.access() == Access.ADD) {
                keys.add(key);
            }
        });
        return keys;
    }

    /** Puts the results of its steps in their places among the transaction's. */
    void place(List<StepResult> own, StepResult[] all) {
        Iterator<StepResult> next = own.iterator();
        for (Item item : items) {
            if (item.step() != null) {
                all[item.place()] = next.next();
            }
        }
    }

    /** Corrects the sums that it voted with, given the versions that the transaction made of its shared keys. */
    void correctSums(List<Version> written, StepResult[] all) {
        Map<Key, byte @Nullable []> sums = HashMap.newHashMap(written.size());
        written.forEach(version -> sums.put(version.key(), version.value()));
        long addedLater = 0;
        for (int i = items.size() - 1; i >= 0; i--) {
            Item item = items.get(i);
            addedLater =
                    i + 1 < items.size() && item.key().equals(items.get(i + 1).key()) ? addedLater : 0;
            byte[] sum = sums.get(item.key());
            if (sum != null
                    && item.step() instanceof Step.Increment increment
                    && all[item.place()].status() == StepResult.Status.DONE) {
                all[item.place()] = new StepResult(StepResult.Status.DONE, less(sum, addedLater));
                addedLater += increment.delta();
            }
        }
    }

    private static byte[] less(byte[] number, long amount) {
        return amount == 0
                ? number
                : Long.toString(Long.parseLong(new String(number, US_ASCII)) - amount)
                        .getBytes(US_ASCII);
    }
}
