package io.stillframe.meta.time;

import io.stillframe.protocol.Call;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import java.util.List;

/** The steps of a {@link TimelineChange}, in order. */
final class TimeCalls {
    private TimeCalls() {}

    record SurveyTime(List<Integer> silent) implements Call<Surveyed> {}

    /** The highest id lets the caller see whether it has left out a node that it does not know of. */
    record Surveyed(TimelinePort.Survey survey, int highestNodeId) {}

    record JoinDraft(Charter draft, long startTime) implements Call<Call.Ok> {}

    /** Answered once the member has heard all of the others. */
    record MeasureDraft(Charter draft) implements Call<WallLead> {}

    record WallLead(long nanos) {}

    /** Never sent twice. */
    record JoinTimeline(Charter charter, long draftId, long leadNanos) implements Call<Call.Ok> {}

    /** Answered once the node has bounds on the timeline. */
    record MeasureTimeline(Charter charter) implements Call<Call.Ok> {}

    /** Answered once the node has saved that it is bound. */
    record BindTimeline(Charter charter) implements Call<Surveyed> {}

    record EstablishTimeline(Charter charter, long floor) implements Call<Call.Ok> {}
}
