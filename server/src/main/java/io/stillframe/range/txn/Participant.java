package io.stillframe.range.txn;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.serve.ToCaller;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteCost;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.storage.Store;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Takes coordinators' prepares and outcomes to this node's ranges. Any thread may call it. */
final class Participant {
    /** It may be in a deadlock, which lasts until one of its tries gives up. */
    private static final Duration IMPATIENT = Duration.ofMillis(10);

    private final Requests requests;
    private final Store store;
    private final HoldRoom room;

    Participant(Requests requests, Store store, HoldRoom room) {
        this.store = store;
        this.requests = requests;
        this.room = room;
    }

    static Duration patience(boolean patient) {
        return patient ? Proposal.PATIENT : IMPATIENT;
    }

    void prepare(Request.Prepare prepare, Consumer<Response> reply) {
        if (room.isFullFor(prepare.id())) {
            reply.accept(HoldRoom.NO_ROOM);
            return;
        }
        LogCommand.Prepare command = new LogCommand.Prepare(prepare.id(), prepare.anchor(), prepare.part(), true);
        Proposal proposal =
                new Proposal(command, prepare.after() + 1, patience(prepare.patient()), Proposal.Stamper.PLAIN);
        Map<Key, Integer> sizes = new HashMap<>();
        measure(
                prepare.part().steps().iterator(),
                sizes,
                0,
                () -> propose(
                        prepare.id(),
                        command.routingKey(),
                        proposal,
                        WriteCost.of(command, key -> sizes.getOrDefault(key, WriteCost.STORED_BYTES_MAX)),
                        reply));
    }

    /** Looks up the sizes of the stored versions that the steps will hold, until they are more than any write may. */
    private void measure(Iterator<Step> steps, Map<Key, Integer> sizes, long earlierBytes, Runnable then) {
        long bytes = earlierBytes;
        while (steps.hasNext() && bytes <= Limits.REQUEST_BYTES_MAX) {
            Step step = steps.next();
            if (WriteCost.rewrites(step) && !sizes.containsKey(step.key())) {
                Version cached = store.cachedLatest(step.key());
                if (cached == null) {
                    long sum = bytes;
                    IntConsumer goOn = size -> {
                        sizes.put(step.key(), size);
                        measure(steps, sizes, sum + size, then);
                    };
                    store.fetchLatest(
                            step.key(),
                            stored -> goOn.accept(stored.logicalBytes()),
                            _ -> goOn.accept(WriteCost.STORED_BYTES_MAX));
                    return;
                }
                sizes.put(step.key(), cached.logicalBytes());
                bytes += cached.logicalBytes();
            }
        }
        then.run();
    }

    void holdSpan(Request.HoldSpan hold, Consumer<Response> reply) {
        LogCommand.HoldSpan command = new LogCommand.HoldSpan(hold.id(), hold.anchor(), hold.span());
        propose(
                hold.id(),
                null,
                new Proposal(command, hold.after() + 1, Duration.ZERO, Proposal.Stamper.PLAIN),
                WriteCost.atMost(command),
                reply);
    }

    private void propose(TryId id, @Nullable Key part, Proposal proposal, WriteCost cost, Consumer<Response> reply) {
        room.admit(
                id,
                part,
                cost.heapBytes(),
                reply,
                releasing -> requests.propose(proposal.tracedBy(Trace.of(reply)), new ToCaller(releasing)));
    }

    /** The entry is stamped above the commit, and so is every write that finds the keys free afterwards. */
    void resolve(Request.Resolve resolve, Consumer<Response> reply) {
        LogCommand.Resolve command = new LogCommand.Resolve(resolve.routingKey(), resolve.id(), resolve.commit());
        requests.propose(new Proposal(command, resolve.commit() + 1), outcome -> {
            if (!resolve.wanted().isEmpty()
                    && outcome instanceof WriteOutcome.TookEffect done
                    && done.range().contains(resolve.span())) {
                requests.serve(
                        Request.Get.ofResults(resolve.wanted(), resolve.commit()),
                        read -> reply.accept(read instanceof Response.Values ? read : done.toResponse()));
            } else {
                reply.accept(outcome.toResponse());
            }
        });
    }
}
