package io.stillframe.archive.destination;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.destination.S3Errors.Action;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/** A collection in a versioned bucket as it was at a time, whatever was deleted or overwritten since. It takes no writes. */
final class S3Past implements Destination {
    private static final int REMEMBERED_FILES_MAX = 4_096;

    /** A delete marker has no id. */
    private record Version(@Nullable String id, long bytes, Instant time, boolean isLatest) {
        /** Times are in whole seconds, and the SDK loses the order between versions and markers. */
        Version newer(Version other) {
            int order = time.compareTo(other.time);
            return order > 0 || (order == 0 && (isLatest || (!other.isLatest && other.id != null))) ? this : other;
        }
    }

    private record Found(SortedMap<String, Version> files, SortedSet<String> folders) {}

    private final S3Bucket bucket;
    private final Instant time;
    private final Cache<String, Optional<String>> versionIds = Caffeine.newBuilder()
            .maximumSize(REMEMBERED_FILES_MAX)
            .executor(Runnable::run)
            .build();

    S3Past(S3Bucket bucket, Instant time) {
        this.bucket = bucket;
        this.time = time;
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        Optional<String> version = versionIds.getIfPresent(name);
        if (version == null) {
            version = Optional.ofNullable(find(name).files().get("")).map(Version::id);
            versionIds.put(name, version);
        }
        return version.isEmpty() ? null : bucket.read(name, version.get(), offset, length);
    }

    @Override
    public List<String> list(String folder) {
        Found found = find(folder + "/");
        return Stream.concat(
                        found.files().keySet().stream(),
                        found.folders().stream().filter(_ -> S3Destination.mayHaveFolders(folder)))
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList();
    }

    @Override
    public Optional<String> firstName(String folder, Predicate<String> wanted) {
        Predicate<String> named = name -> !name.isEmpty() && wanted.test(name);
        return S3Destination.mayHaveFolders(folder)
                ? Destination.super.firstName(folder, wanted)
                : find(folder + "/", named).files().keySet().stream()
                        .filter(named)
                        .findFirst();
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        find(folder + "/").files().tailMap("\0").forEach((name, file) -> action.accept(name, file.bytes()));
    }

    /** S3 lists a folder that had files at any time. */
    @Override
    public List<String> foldersWithFiles(String parent, Predicate<String> wanted) {
        return find(parent + "/").folders().stream()
                .filter(name -> wanted.test(name)
                        && !find(parent + "/" + name + "/").files().isEmpty())
                .toList();
    }

    @Override
    public Executor concurrentReads() {
        return ReadThreads.POOL;
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        throw readOnly();
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        throw readOnly();
    }

    @Override
    public void delete(List<String> names) {
        throw readOnly();
    }

    @Override
    public void requireConditionalWrites() {
        throw readOnly();
    }

    @Override
    public void requireRightToDelete() {
        throw readOnly();
    }

    @Override
    public void close() {
        bucket.close();
    }

    /** What begins with this text, by the rest of its name. */
    private Found find(String start) {
        return find(start, _ -> false);
    }

    /** May stop once it has all versions of a file that is enough. The names after that one are then incomplete. */
    private Found find(String start, Predicate<String> enough) {
        String prefix = bucket.keyOf(start);
        SortedMap<String, Version> files = new TreeMap<>();
        SortedSet<String> folders = new TreeSet<>();
        return bucket.call(Action.LIST_VERSIONS, start, s3 -> {
            for (ListObjectVersionsResponse page : s3.listObjectVersionsPaginator(
                    list -> list.bucket(bucket.name()).prefix(prefix).delimiter("/"))) {
                page.versions()
                        .forEach(file -> note(
                                files,
                                file.key().substring(prefix.length()),
                                new Version(file.versionId(), file.size(), file.lastModified(), file.isLatest())));
                page.deleteMarkers()
                        .forEach(marker -> note(
                                files,
                                marker.key().substring(prefix.length()),
                                new Version(null, 0, marker.lastModified(), marker.isLatest())));
                page.commonPrefixes()
                        .forEach(child -> folders.add(
                                child.prefix().substring(prefix.length()).replace("/", "")));
                // The versions of the last name may go on in the next page.
                if (!files.isEmpty()
                        && files.headMap(files.lastKey()).entrySet().stream()
                                .anyMatch(file -> enough.test(file.getKey())
                                        && file.getValue().id() != null)) {
                    break;
                }
            }
            files.values().removeIf(version -> version.id() == null);
            return new Found(files, folders);
        });
    }

    private void note(Map<String, Version> files, String name, Version version) {
        if (!version.time().isAfter(time)) {
            files.merge(name, version, Version::newer);
        }
    }

    private SetupException readOnly() {
        return new SetupException(
                "a URI with versions-at shows the past of a collection, which cannot be changed", null);
    }
}
