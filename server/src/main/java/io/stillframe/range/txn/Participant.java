package io.stillframe.range.txn;

import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.state.LogCommand;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Takes coordinators' prepares and outcomes to this node's ranges. Any thread may call it. */
final class Participant {
    /** It may be in a deadlock, which lasts until one of its tries gives up. */
    private static final Duration IMPATIENT = Duration.ofMillis(10);

    private static final Response NO_ROOM = new Response.Failure(
            ErrorCode.OVERLOADED, "too many transactions are unfinished on this node; retry after a pause");

    private final Requests requests;
    private final Store store;
    private final MemoryBudget held;

    Participant(Requests requests, Store store, MemoryBudget held) {
        this.store = store;
        this.requests = requests;
        this.held = held;
    }

    static Duration patience(boolean patient) {
        return patient ? Proposal.PATIENT : IMPATIENT;
    }

    /** Its values are charged before it is logged, since every replica must then hold them, whatever room it has. */
    void prepare(Request.Prepare prepare, Consumer<Response> reply) {
        if (held.isFull()) {
            reply.accept(NO_ROOM);
        } else {
            measure(prepare.part().steps().iterator(), 0, bytes -> propose(prepare, bytes, reply));
        }
    }

    /** Adds up the values that the steps will hold. A new lifetime or an append holds the whole stored value. */
    private void measure(Iterator<Step> steps, long earlierBytes, LongConsumer then) {
        long bytes = earlierBytes;
        while (steps.hasNext() && bytes <= Limits.REQUEST_BYTES_MAX) {
            Step step = steps.next();
            bytes += bytesBroughtBy(step);
            if (step instanceof Step.Expire || step instanceof Step.Append) {
                Version cached = store.cachedLatest(step.key());
                if (cached == null) {
                    long sum = bytes;
                    store.fetchLatest(
                            step.key(),
                            stored -> measure(steps, sum + stored.logicalBytes(), then),
                            _ -> measure(steps, sum + Limits.VALUE_BYTES_MAX, then));
                    return;
                }
                bytes += cached.logicalBytes();
            }
        }
        then.accept(bytes);
    }

    private static int bytesBroughtBy(Step step) {
        byte[] value = switch (step) {
            case Step.Set set -> set.value();
            case Step.Append append -> append.suffix();
            case Step.Expire _, Step.Increment _, Step.ReadOnly _ -> null;
        };
        return value == null ? 0 : value.length;
    }

    private void propose(Request.Prepare prepare, long bytes, Consumer<Response> reply) {
        Account account = new Account(held);
        if (!account.tryTake(bytes)) {
            reply.accept(NO_ROOM);
            return;
        }
        LogCommand.Prepare command = new LogCommand.Prepare(prepare.id(), prepare.anchor(), prepare.part());
        requests.propose(
                new Proposal(command, prepare.after() + 1, patience(prepare.patient()), Proposal.Stamper.PLAIN),
                vote -> {
                    account.release(bytes);
                    reply.accept(vote);
                });
    }

    void holdSpan(Request.HoldSpan hold, Consumer<Response> reply) {
        if (held.isFull()) {
            reply.accept(NO_ROOM);
            return;
        }
        LogCommand.HoldSpan command = new LogCommand.HoldSpan(hold.id(), hold.anchor(), hold.span());
        requests.propose(new Proposal(command, hold.after() + 1, Duration.ZERO, Proposal.Stamper.PLAIN), reply);
    }

    /** The entry is stamped above the commit, and so is every write that finds the keys free afterwards. */
    void resolve(Request.Resolve resolve, Consumer<Response> reply) {
        LogCommand.Resolve command = new LogCommand.Resolve(resolve.routingKey(), resolve.id(), resolve.commit());
        requests.propose(new Proposal(command, resolve.commit() + 1), outcome -> {
            if (!resolve.wanted().isEmpty()
                    && outcome instanceof Response.Done done
                    && done.range().contains(resolve.span())) {
                requests.serve(
                        new Request.Get(resolve.wanted(), resolve.commit()),
                        read -> reply.accept(read instanceof Response.Values ? read : done));
            } else {
                reply.accept(outcome);
            }
        });
    }
}
