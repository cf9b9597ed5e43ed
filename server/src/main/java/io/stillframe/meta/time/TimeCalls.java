package io.stillframe.meta.time;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Call;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of a {@link TimelineChange}, in order. */
final class TimeCalls {
    private TimeCalls() {}

    /** No step of a change: see {@link TimeSaves}. It needs release 0.7.1. */
    record SaveTime(long timestamp) implements Call<Call.Ok> {}

    /**
     * A question to one node.
     *
     * @param forCompany if it is no step of a change, but a question of {@link IsolationCheck}
     * @param onProbation if the node must first mark its directory so. Release 0.7.1 ignores that, as its answer shows
     */
    record SurveyTime(List<Integer> silent, boolean forCompany, boolean onProbation) implements Call<Surveyed> {
        SurveyTime(List<Integer> silent, boolean forCompany) {
            this(silent, forCompany, false);
        }
    }

    /**
     * One node's answer.
     *
     * @param highestNodeId lets the caller see whether it has left out a node that it does not know of
     * @param sure see {@link TimeSurvey#isSure}; null from version 0.5.0 and before
     * @param leases only if asked for company
     * @param oldTimesEnd see {@link TimeSurvey#oldTimesEnd}; null until the upgrade to 0.7.1 has ended
     * @param release the node's own; 0 from 0.7.1
     */
    record Surveyed(
            TimelinePort.Survey survey,
            int highestNodeId,
            @Nullable Boolean sure,
            TimelinePort.@Nullable Leases leases,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long oldTimesEnd,

            int release) {
        boolean vouchesForTime() {
            return sure == null ? survey.standing().measured() : sure;
        }
    }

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

    /** {@code provisional} unless the change {@linkplain TimeSurvey#settlesTime settles the time}. */
    record EstablishTimeline(Charter charter, long floor, boolean provisional) implements Call<Call.Ok> {}
}
