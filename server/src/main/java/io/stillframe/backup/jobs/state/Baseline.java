package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The state of a restore's span that the job can go back to.
 *
 * @param at a time of this cluster at which the span was fenced and whole, and after which the job's next writes come
 * @param pristine whether the span had no history either when the job began, so that none is lost if it is cleared
 * @param keptByStores whether every node keeps the versions beneath the job's from being collected, which 0.7.0 does not
 */
public record Baseline(
        long at,
        boolean pristine,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keptByStores) {}
