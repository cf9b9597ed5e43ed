package io.stillframe.range.txn;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.hold.Decision;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Tells each part of a decision, for as long as this node leads its anchor, and then has the decision forgotten. */
final class Resolution {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Coordinator coordinator;
    private final Decision decision;
    private int untold;
    private boolean givenUp;

    private Resolution(Coordinator coordinator, Decision decision) {
        this.coordinator = coordinator;
        this.decision = decision;
        this.untold = decision.parts().size();
    }

    /** A decision has no parts if a merge brought all of its keys into the anchor's range. It is forgotten at once. */
    static Resolution begin(Coordinator coordinator, Decision decision) {
        if (decision.parts().isEmpty()) {
            coordinator.forget(decision);
        }
        return new Resolution(coordinator, decision);
    }

    /** Call it once for each part. The listener gets the first answer, whatever that is. */
    void tell(Span part, List<Key> wanted, Consumer<Response> listener) {
        coordinator.send(new Request.Resolve(decision.id(), decision.commit(), part, wanted), answer -> {
            listener.accept(answer);
            switch (answer) {
                case Response.Done done
                when done.range().endsBefore(part) ->
                    tell(part.withStart(done.range().end()));
                case Response.Done _, Response.Values _ -> onPartEnded();
                default -> coordinator.loop.schedule(PAUSE, () -> retry(part));
            }
        });
    }

    void tell(Span part) {
        tell(part, List.of(), _ -> {});
    }

    private void retry(Span part) {
        if (coordinator.leads(decision.anchor())) {
            tell(part);
        } else {
            givenUp = true;
            onPartEnded();
        }
    }

    private void onPartEnded() {
        if (--untold > 0) {
            return;
        }
        if (givenUp) {
            coordinator.endTry(decision.id());
        } else {
            coordinator.forget(decision);
        }
    }
}
