package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The collection at the URI is known to have had the cluster's state at this time.
 *
 * @param collectionId if it is known
 */
public record KnownSaved(
        String uri,
        String cluster,
        long asOf,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collectionId) {
    public KnownSaved(String uri, String cluster, long asOf) {
        this(uri, cluster, asOf, null);
    }

    /** Of a backup or a restore that has succeeded in the cluster with this id. */
    public static Optional<KnownSaved> of(Job job, String ownCluster) {
        if (!job.succeeds()) {
            return Optional.empty();
        }
        if (job.plan() instanceof BackupPlan backup) {
            return Optional.of(
                    new KnownSaved(job.order().collection().uri(), ownCluster, backup.asOf(), backup.collectionId()));
        }
        return Optional.ofNullable(job.sourceCluster())
                .map(source -> new KnownSaved(
                        job.order().collection().uri(),
                        source,
                        job.asOf(),
                        job.restore().source().collectionId()));
    }
}
