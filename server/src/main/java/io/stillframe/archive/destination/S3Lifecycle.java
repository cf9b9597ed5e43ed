package io.stillframe.archive.destination;

import io.stillframe.archive.destination.S3Errors.Action;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleExpiration;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleAndOperator;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Transition;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/** A bucket's lifecycle rules. Only they free a deleted file's space in a versioned bucket, but they can also ruin backups. */
record S3Lifecycle(S3Bucket bucket, List<LifecycleRule> rules) {
    /** The classes whose files cannot be read until they have been restored. */
    private static final Set<TransitionStorageClass> ARCHIVES =
            Set.of(TransitionStorageClass.GLACIER, TransitionStorageClass.DEEP_ARCHIVE);

    private static final String USE_KEEP =
            ", even those that newer backups need. Remove its Expiration, and use --keep";

    /** There are none also if the bucket does not show them. */
    static S3Lifecycle read(S3Bucket bucket) {
        return new S3Lifecycle(bucket, bucket.call(Action.READ_RULES, "", s3 -> {
            try {
                return s3.getBucketLifecycleConfiguration(get -> get.bucket(bucket.name())).rules().stream()
                        .filter(rule -> rule.status() == ExpirationStatus.ENABLED)
                        .toList();
            } catch (S3Exception e) {
                if (S3Errors.mayPass(e)) {
                    throw e;
                }
                return List.of();
            }
        }));
    }

    boolean expiresOldVersions() {
        return rules.stream()
                .filter(S3Lifecycle::expiresEveryOldVersion)
                .map(S3Lifecycle::prefixOf)
                .anyMatch(prefix ->
                        prefix != null && bucket.keyOf(Layout.DATA + "/").startsWith(prefix));
    }

    /** A data file only ever has one version, which a rule that keeps the newest old ones spares. */
    private static boolean expiresEveryOldVersion(LifecycleRule rule) {
        NoncurrentVersionExpiration expiry = rule.noncurrentVersionExpiration();
        LifecycleRuleFilter filter = rule.filter();
        return expiry != null
                && Objects.requireNonNullElse(expiry.newerNoncurrentVersions(), 0) == 0
                && (filter == null || takesAnySize(filter));
    }

    private static boolean takesAnySize(LifecycleRuleFilter filter) {
        LifecycleRuleAndOperator all = filter.and();
        Long above = all == null ? filter.objectSizeGreaterThan() : all.objectSizeGreaterThan();
        Long below = all == null ? filter.objectSizeLessThan() : all.objectSizeLessThan();
        return (above == null || above == 0) && below == null;
    }

    /** What a rule does to the files that must be readable until they have this age; null if none harms them. */
    @Nullable
    String harmWithin(Duration age) {
        for (LifecycleRule rule : rules.stream().filter(this::touchesCollection).toList()) {
            String subject = "the bucket's lifecycle rule" + (rule.id() == null ? "" : " '" + rule.id() + "'");
            LifecycleExpiration expiry = rule.expiration();
            // However late: the collection's identity is as old as the collection.
            if (expiry != null && (expiry.date() != null || Objects.requireNonNullElse(expiry.days(), 0) > 0)) {
                String when = expiry.date() != null ? "from " + expiry.date() : "after " + expiry.days() + " days";
                return subject + " deletes the collection's files " + when + USE_KEEP;
            }
            for (Transition move : rule.transitions()) {
                if (move.storageClass() != null
                        && ARCHIVES.contains(move.storageClass())
                        && (move.days() == null || move.days() <= age.toDays())) {
                    String when = move.days() == null ? "from " + move.date() : "after " + move.days() + " days";
                    return subject + " moves files to the archive class " + move.storageClass() + " " + when
                            + ", while they are still needed. Restores and pruning cannot read them there. Move them"
                            + " later, or to GLACIER_IR";
                }
            }
        }
        return bucket.seemsToExpireFiles()
                ? "a lifecycle rule of the bucket deletes the collection's files" + USE_KEEP
                : null;
    }

    private boolean touchesCollection(LifecycleRule rule) {
        String prefix = prefixOf(rule);
        return prefix != null
                && Stream.of(Layout.DATA, Layout.MANIFESTS, Layout.IDENTITY, Layout.LOG, Layout.CHECKPOINTS)
                        .map(folder -> bucket.keyOf(folder + "/"))
                        .anyMatch(folder -> folder.startsWith(prefix) || prefix.startsWith(folder));
    }

    /** Null if the rule wants a tag, which no file of a collection has. */
    @SuppressWarnings("deprecation") // Rules in the older form still have their prefix outside a filter.
    private static @Nullable String prefixOf(LifecycleRule rule) {
        LifecycleRuleFilter filter = rule.filter();
        if (filter == null) {
            return Objects.requireNonNullElse(rule.prefix(), "");
        }
        if (filter.tag() != null
                || (filter.and() != null && !filter.and().tags().isEmpty())) {
            return null;
        }
        return Objects.requireNonNullElse(
                filter.and() == null ? filter.prefix() : filter.and().prefix(), "");
    }
}
