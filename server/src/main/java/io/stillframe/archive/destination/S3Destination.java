package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.S3Errors.Action;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix in a bucket. Each file is one request, so an upload that is cut off leaves nothing behind. */
final class S3Destination implements Destination {
    private static final int PRECONDITION_FAILED = 412;
    private static final int NAMES_PER_PAGE = 1_000;
    private static final int NAMES_PER_SHORT_PAGE = 16;

    /** It stays, so that a later test takes one request, which is refused, and no right to delete. */
    private static final String CONDITIONS_TEST = "conditional-writes";

    private static final byte[] CONDITIONS_TEST_CONTENT =
            "Stillframe tests with this file that the store will not replace it.\n".getBytes(UTF_8);

    /** Never written. It is among the data, since a policy may go by the prefix. */
    private static final String DELETES_TEST = Layout.DATA + "/right-to-delete.test";

    private final S3Bucket bucket;
    private final S3Findings findings;

    S3Destination(S3Location location, AwsCredentialsProvider credentials, S3Clients.Timeouts timeouts) {
        this(location, new S3Clients(location, credentials, timeouts, S3Clients.Transport.HTTP));
    }

    S3Destination(S3Location location, S3Clients clients) {
        this(new S3Bucket(location, clients), new S3Findings());
    }

    S3Destination(S3Bucket bucket, S3Findings findings) {
        this.bucket = bucket;
        this.findings = findings;
    }

    /** Returns the interface, so that code which never uses S3 loads none of the SDK. */
    static Destination open(S3Location location) {
        S3Bucket bucket = new S3Bucket(location, S3Clients.ofProcess(location));
        return location.versionsAt() == null
                ? new S3Destination(bucket, S3Findings.of(location))
                : new S3Past(bucket, location.versionsAt());
    }

    /**
     * A name that ends in a slash is free beside the same without one. So whoever may start a collection anywhere could
     * plant what looks like a record of this one, if folders were listed among the records.
     */
    static boolean mayHaveFolders(String folder) {
        return (folder + "/").startsWith(Layout.DATA + "/");
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        S3Body body = new S3Body(Parts.asBuffers(parts));
        bucket.call(
                Action.WRITE,
                name,
                s3 -> s3.putObject(putRequest(name).contentMD5(body.md5()).build(), body.content()));
    }

    @Override
    public void putInExistingFolder(String name, List<ByteBuffer> parts, UploadLimits limits) {
        bucket.call(Action.WRITE, name, _ -> {
            bucket.uploader().put(putRequest(name).build(), parts, limits);
            return true;
        });
    }

    @Override
    public void requireConditionalWrites() {
        if (findings.honoursConditions) {
            return;
        }
        boolean mayBeNew = isTestFileWritten();
        if (mayBeNew && isTestFileWritten()) {
            throw lacksConditions("replaced a file that it was asked to keep");
        }
        findings.honoursConditions = true;
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        requireConditionalWrites();
        return bucket.call(Action.WRITE, name, s3 -> create(s3, name, content));
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        return bucket.read(name, null, offset, length);
    }

    @Override
    public @Nullable Fetched fetch(String name, long offset, int length) {
        return bucket.read(name, null, offset, length, Fetched::reusable);
    }

    @Override
    public List<String> list(String folder) {
        return names(folder, "", Integer.MAX_VALUE);
    }

    @Override
    public List<String> listFirst(String folder) {
        return names(folder, "", NAMES_PER_PAGE);
    }

    @Override
    public Optional<String> firstName(String folder, Predicate<String> wanted) {
        ListingOrder order = new ListingOrder(findings.sortedFolders.contains(folder) ? 0 : NAMES_PER_SHORT_PAGE);
        List<String> names = names(folder, "", NAMES_PER_SHORT_PAGE, wanted, order);
        if (order.seemsSorted()) {
            findings.sortedFolders.add(folder);
        }
        return names.stream().findFirst();
    }

    @Override
    public Optional<String> firstName(String folder, Predicate<String> wanted, UnaryOperator<String> preceding) {
        Optional<String> first = firstName(folder, wanted);
        if (first.isEmpty() || read(folder + "/" + preceding.apply(first.get()), 0, 1) == null) {
            return first;
        }
        // Either that file came after the listing, or the store does not sort.
        return firstName(folder, wanted)
                .filter(name -> name.compareTo(preceding.apply(first.get())) <= 0)
                .or(() -> list(folder).stream().filter(wanted).findFirst());
    }

    @Override
    public List<String> listAfter(String folder, String name) {
        return names(folder, name, Integer.MAX_VALUE);
    }

    @Override
    public List<String> listAfter(String folder, String name, int count) {
        return names(folder, name, count);
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        S3Listing.offer(bucket, folder, "", NAMES_PER_PAGE, entry -> {
            if (!entry.isFolder()) {
                action.accept(entry.name(), entry.bytes());
            }
            return true;
        });
    }

    @Override
    public List<String> foldersWithFiles(String parent, Predicate<String> wanted) {
        List<String> listed = list(parent);
        Set<String> stillListed = Set.copyOf(listed);
        String start = parent + "/";
        findings.emptyFolders.removeIf(
                path -> path.startsWith(start) && !stillListed.contains(path.substring(start.length())));
        return listed.stream()
                .filter(name -> !findings.emptyFolders.contains(start + name) && wanted.test(name))
                .gather(Gatherers.mapConcurrent(
                        S3Clients.CALLS_AT_ONCE, name -> Optional.of(name).filter(_ -> hasFiles(start + name))))
                .flatMap(Optional::stream)
                .toList();
    }

    @Override
    public Executor concurrentReads() {
        return ReadThreads.POOL;
    }

    /** Old versions are left alone: keeping them from whoever holds these credentials is what versioning is for. */
    @Override
    public void delete(List<String> names) {
        new S3Deleter(bucket, findings, true).delete(names);
    }

    @Override
    public void deleteWithoutRetry(List<String> names) {
        new S3Deleter(bucket, findings, false).delete(names);
    }

    @Override
    public void requireRightToDelete() {
        delete(List.of(DELETES_TEST));
    }

    @Override
    public @Nullable String whyLocked(String name) {
        return new S3Locks(bucket).whyLocked(name);
    }

    @Override
    public @Nullable String whyDeletesFreeNothing() {
        if (!bucket.seemsVersioned() || S3Lifecycle.read(bucket).expiresOldVersions()) {
            return null;
        }
        return "the bucket keeps every version, so deleted backups still take space. Give it a lifecycle rule with"
                + " NoncurrentVersionExpiration for all old versions of any size, and let these"
                + " credentials read it (s3:GetLifecycleConfiguration)";
    }

    @Override
    public @Nullable String whyFilesMayBeLost(Duration neededFor) {
        return S3Lifecycle.read(bucket).harmWithin(neededFor);
    }

    @Override
    public void close() {
        bucket.close();
    }

    private List<String> names(String folder, String after, int countMax) {
        return names(folder, after, NAMES_PER_PAGE, _ -> true, new ListingOrder(countMax));
    }

    /** Some stores list in no order. So it stops early only after enough names to tell, all of which came in order. */
    private List<String> names(
            String folder, String after, int namesPerPage, Predicate<String> wanted, ListingOrder order) {
        List<String> names = new ArrayList<>();
        S3Listing.offer(bucket, folder, after, namesPerPage, entry -> {
            if (isListed(entry, folder)) {
                order.add(entry.name());
                if (wanted.test(entry.name())) {
                    names.add(entry.name());
                }
            }
            return names.isEmpty() || !order.seemsSorted();
        });
        return names.stream().sorted().toList();
    }

    private static final class ListingOrder {
        private String last = "";
        private int namesNeeded;
        private boolean broken;

        ListingOrder(int namesNeeded) {
            this.namesNeeded = namesNeeded;
        }

        void add(String name) {
            broken |= name.compareTo(last) < 0;
            last = name;
            namesNeeded--;
        }

        boolean seemsSorted() {
            return !broken && namesNeeded <= 0;
        }
    }

    private static boolean isListed(S3Listing.Entry entry, String folder) {
        return !entry.isFolder() || mayHaveFolders(folder);
    }

    private boolean hasFiles(String folder) {
        boolean empty = S3Listing.offer(bucket, folder, "", NAMES_PER_PAGE, _ -> false);
        if (empty) {
            findings.emptyFolders.add(folder);
        }
        return !empty;
    }

    private boolean isTestFileWritten() {
        return bucket.call(Action.WRITE, CONDITIONS_TEST, s3 -> {
            try {
                return create(s3, CONDITIONS_TEST, CONDITIONS_TEST_CONTENT);
            } catch (S3Exception e) {
                boolean unknownOption =
                        e.statusCode() == HttpStatusCode.BAD_REQUEST || e.statusCode() == S3Errors.NOT_IMPLEMENTED;
                if (!unknownOption || S3Errors.mayPass(e)) {
                    throw e;
                }
                // The condition is to blame only if the write works without it.
                put(CONDITIONS_TEST, List.of(CONDITIONS_TEST_CONTENT));
                throw lacksConditions("answered " + e.statusCode() + " to a write with a condition");
            }
        });
    }

    private boolean create(S3Client s3, String name, byte[] content) {
        S3Body body = new S3Body(Parts.of(content));
        try {
            s3.putObject(
                    putRequest(name).contentMD5(body.md5()).ifNoneMatch("*").build(), body.content());
            return true;
        } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED) {
                return false;
            }
            throw e;
        }
    }

    private ArchiveException lacksConditions(String how) {
        return ArchiveException.refused(bucket.location() + " " + how
                + ". The store must support conditional writes (If-None-Match), or two writers could destroy each"
                + " other's backups");
    }

    private PutObjectRequest.Builder putRequest(String name) {
        return PutObjectRequest.builder()
                .bucket(bucket.name())
                .key(bucket.keyOf(name))
                .serverSideEncryption(bucket.location().encryption())
                .ssekmsKeyId(bucket.location().kmsKey());
    }
}
