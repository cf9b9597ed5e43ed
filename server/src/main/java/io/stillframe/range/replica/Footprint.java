package io.stillframe.range.replica;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/** The keys that a log entry may change, as hashes. Keys that share a hash only wait for each other needlessly. */
public final class Footprint {
    public static final Footprint NONE = new Footprint(new int[0]);

    /** For an entry that names a span, or whose keys are not worth listing. */
    public static final Footprint ANY_KEY = new Footprint(new int[0]);

    final int[] hashes;

    private Footprint(int[] hashes) {
        this.hashes = hashes;
    }

    public static Footprint of(Write write) {
        List<Step> steps = write.steps();
        int[] hashes = new int[steps.size()];
        int count = 0;
        for (Step step : steps) {
            if (!(step instanceof Step.ReadOnly)) {
                hashes[count++] = step.key().hashCode();
            }
        }
        return new Footprint(count == hashes.length ? hashes : Arrays.copyOf(hashes, count));
    }

    public static Footprint ofAllKeys(Write write) {
        int[] hashes = new int[write.conditions().size() + write.steps().size()];
        int count = 0;
        for (Condition condition : write.conditions()) {
            hashes[count++] = condition.key().hashCode();
        }
        for (Step step : write.steps()) {
            hashes[count++] = step.key().hashCode();
        }
        return new Footprint(hashes);
    }

    public static Footprint of(Collection<Key> keys) {
        return new Footprint(keys.stream().mapToInt(Key::hashCode).toArray());
    }

    /** Neither may be {@link #ANY_KEY}. */
    public Footprint plus(Footprint other) {
        int[] both = Arrays.copyOf(hashes, hashes.length + other.hashes.length);
        System.arraycopy(other.hashes, 0, both, hashes.length, other.hashes.length);
        return new Footprint(both);
    }

    public boolean anyHash(IntPredicate test) {
        for (int hash : hashes) {
            if (test.test(hash)) {
                return true;
            }
        }
        return false;
    }
}
