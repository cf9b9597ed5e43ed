package io.stillframe.archive.destination;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A deterministic destination for tests and the simulator, whose calls can be made to fail or hang. */
public final class MemoryDestination implements Destination {
    public enum Operation {
        PUT,
        PUT_IF_ABSENT,
        READ,
        LIST,
        DELETE
    }

    /** Runs on the caller's thread with no lock held. Throwing fails the call, and blocking hangs it. */
    @FunctionalInterface
    public interface Fault {
        Fault NONE = (operation, name) -> {};

        void strike(Operation operation, String name);
    }

    private final NavigableMap<String, byte[]> files;
    private final Set<String> locked = ConcurrentHashMap.newKeySet();
    private volatile Fault before = Fault.NONE;
    private volatile Fault after = Fault.NONE;
    private volatile boolean deletesForbidden;
    private volatile @Nullable String harmfulRule;
    private volatile Fault onProbe = Fault.NONE;

    public MemoryDestination() {
        this(new ConcurrentSkipListMap<>());
    }

    private MemoryDestination(NavigableMap<String, byte[]> files) {
        this.files = files;
    }

    /** An error for a {@link Fault} to throw. */
    public static ArchiveException outage() {
        return new ArchiveException("the destination is unavailable", true, null);
    }

    /** Strikes before a call has any effect. */
    public void beforeEachCall(Fault fault) {
        before = fault;
    }

    /** Strikes once a call has had its effect, as when the reply is lost. */
    public void afterEachCall(Fault fault) {
        after = fault;
    }

    /** Has this strike too, before each call and after it, and ahead of the faults that are set now. */
    public void alsoAroundEachCall(Fault first) {
        before = both(first, before);
        after = both(first, after);
    }

    /** The same files, as another process reaches them. */
    public MemoryDestination withoutFaults() {
        return new MemoryDestination(files);
    }

    /** Puts the file under a legal hold. */
    public void lock(String name) {
        locked.add(name);
    }

    @Override
    public @Nullable String whyLocked(String name) {
        return locked.contains(name) ? "it is under a legal hold" : null;
    }

    /** As with a key that may not delete. */
    public void forbidDeletes() {
        deletesForbidden = true;
    }

    /** Strikes before each delete and each probe of that right, and as a read when the store's rules are asked for. */
    public void onEachProbe(Fault fault) {
        onProbe = fault;
    }

    @Override
    public void requireRightToDelete() {
        onProbe.strike(Operation.DELETE, "");
        if (deletesForbidden) {
            throw new SetupException("access denied", null);
        }
    }

    public void haveHarmfulRule(String description) {
        harmfulRule = description;
    }

    @Override
    public @Nullable String whyFilesMayBeLost(Duration neededFor) {
        onProbe.strike(Operation.READ, "");
        return harmfulRule;
    }

    /** The files themselves, to look at or to damage. */
    public NavigableMap<String, byte[]> files() {
        return files;
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        call(Operation.PUT, name, () -> {
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            parts.forEach(content::writeBytes);
            return files.put(name, content.toByteArray()) == null;
        });
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        return call(Operation.PUT_IF_ABSENT, name, () -> files.putIfAbsent(name, content.clone()) == null);
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        before.strike(Operation.READ, name);
        byte[] content = files.get(name);
        after.strike(Operation.READ, name);
        if (content == null) {
            return null;
        }
        return Arrays.copyOfRange(
                content, (int) Math.min(offset, content.length), (int) Math.min(offset + length, content.length));
    }

    @Override
    public List<String> list(String folder) {
        String prefix = folder + "/";
        return call(
                Operation.LIST,
                folder,
                () -> files.tailMap(prefix).keySet().stream()
                        .takeWhile(name -> name.startsWith(prefix))
                        .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                        .distinct()
                        .sorted()
                        .toList());
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        for (String name : list(folder)) {
            byte[] content = files.get(folder + "/" + name);
            if (content != null) {
                action.accept(name, content.length);
            }
        }
    }

    @Override
    public void delete(List<String> names) {
        requireRightToDelete();
        for (String name : names) {
            call(Operation.DELETE, name, () -> files.remove(name) != null);
        }
    }

    private static Fault both(Fault first, Fault second) {
        return (operation, name) -> {
            first.strike(operation, name);
            second.strike(operation, name);
        };
    }

    private <T> T call(Operation operation, String name, Supplier<T> effect) {
        before.strike(operation, name);
        T result = effect.get();
        after.strike(operation, name);
        return result;
    }
}
