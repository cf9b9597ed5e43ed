package io.stillframe.range.txn;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.state.LogCommand;
import java.time.Duration;
import java.util.function.Consumer;

/** Takes coordinators' prepares and outcomes to this node's ranges. Any thread may call it. */
final class Participant {
    /** It may be in a deadlock, which lasts until one of its tries gives up. */
    private static final Duration IMPATIENT = Duration.ofMillis(10);

    private static final Response NO_ROOM = new Response.Failure(
            ErrorCode.OVERLOADED, "too many transactions are unfinished on this node; retry after a pause");

    private final Requests requests;
    private final MemoryBudget held;

    Participant(Requests requests, MemoryBudget held) {
        this.requests = requests;
        this.held = held;
    }

    static Duration patience(boolean patient) {
        return patient ? Proposal.PATIENT : IMPATIENT;
    }

    void prepare(Request.Prepare prepare, Consumer<Response> reply) {
        if (held.isFull()) {
            reply.accept(NO_ROOM);
            return;
        }
        LogCommand.Prepare command = new LogCommand.Prepare(prepare.id(), prepare.anchor(), prepare.part());
        requests.propose(
                new Proposal(command, prepare.after() + 1, patience(prepare.patient()), Proposal.Stamper.PLAIN), reply);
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
