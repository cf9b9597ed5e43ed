package io.stillframe.backup.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The collection at the URI is known to have had the cluster's state at this time.
 *
 * @param collectionId if it is known
 */
public record Sighting(
        String uri,
        String cluster,
        long asOf,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collectionId) {
    public Sighting(String uri, String cluster, long asOf) {
        this(uri, cluster, asOf, null);
    }

    /** Of a backup or a restore that has succeeded in the cluster with this id. */
    static Optional<Sighting> of(Job job, String ownCluster) {
        if (!job.succeeds()) {
            return Optional.empty();
        }
        if (job.plan() instanceof BackupPlan backup) {
            return Optional.of(
                    new Sighting(job.order().collection().uri(), ownCluster, backup.asOf(), backup.collectionId()));
        }
        return Optional.ofNullable(job.sourceCluster())
                .map(source -> new Sighting(
                        job.order().collection().uri(),
                        source,
                        job.asOf(),
                        job.restore().source().collectionId()));
    }
}
