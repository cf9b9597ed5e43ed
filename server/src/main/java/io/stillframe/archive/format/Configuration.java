package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.history.Branch;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.UnsettledPeriod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a backup saves of its cluster besides the keys. It holds no secret: of a key file, only the path. It is still
 * encrypted in an encrypted backup, since it names other collections.
 *
 * @param settings those that an operator has set, as written
 * @param schedules each as its cluster stores it
 * @param ranges {@linkplain RangeStarts#pack packed}; only a full backup has them, and none before version 0.5.0
 * @param soundPast in a full, that its cluster had been formed and recovered by its first moment, so one without keys was empty
 * @param formed that {@code soundPast} was checked against the founding. Releases 0.6.0 and 0.7.0 thought only of recoveries.
 *     It is stored as {@link Manifest#formed}, and not read back here
 * @param unsettled when its timestamps may not have shown the time of day
 * @param lost the periods in which repairs may have lost writes. No incremental takes those out of a state that has them
 * @param branches its cluster's ledger of history; none before that had finalized the upgrade to 0.8.0
 * @param users null before version 0.8.1
 * @param outages when its cluster did not run, or its clocks jumped; null before version 0.8.1
 */
public record Configuration(
        SortedMap<String, String> settings,
        List<JsonNode> schedules,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Key ranges,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean soundPast,
        @JsonIgnore boolean formed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UnsettledPeriod> unsettled,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Window> lost,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Branch> branches,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable UserNames users,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Window> outages) {
    public static final Configuration NONE = new Configuration(Collections.emptySortedMap(), List.of());

    public Configuration {
        unsettled = Objects.requireNonNullElse(unsettled, List.of());
        lost = Objects.requireNonNullElse(lost, List.of());
        branches = Objects.requireNonNullElse(branches, List.of());
    }

    public Configuration(SortedMap<String, String> settings, List<JsonNode> schedules) {
        this(settings, schedules, List.of());
    }

    public Configuration(
            SortedMap<String, String> settings, List<JsonNode> schedules, List<UnsettledPeriod> unsettled) {
        this(settings, schedules, null, false, false, unsettled, List.of(), List.of(), null, null);
    }

    public Configuration withRanges(RangeStarts starts) {
        return new Configuration(
                settings, schedules, starts.pack(), soundPast, formed, unsettled, lost, branches, users, outages);
    }

    public Configuration withSoundPast(boolean sound) {
        return new Configuration(settings, schedules, ranges, sound, sound, unsettled, lost, branches, users, outages);
    }

    public Configuration withLost(List<Window> windows) {
        return new Configuration(
                settings, schedules, ranges, soundPast, formed, unsettled, windows, branches, users, outages);
    }

    public Configuration withBranches(List<Branch> ledger) {
        return new Configuration(
                settings, schedules, ranges, soundPast, formed, unsettled, lost, ledger, users, outages);
    }

    public Configuration withUsers(@Nullable UserNames names) {
        return new Configuration(
                settings, schedules, ranges, soundPast, formed, unsettled, lost, branches, names, outages);
    }

    public Configuration withOutages(@Nullable List<Window> gaps) {
        return new Configuration(
                settings, schedules, ranges, soundPast, formed, unsettled, lost, branches, users, gaps);
    }

    /** Also without all else that is only about one full. */
    public Configuration withoutRanges() {
        return new Configuration(settings, schedules, unsettled)
                .withBranches(branches)
                .withUsers(users)
                .withOutages(outages);
    }

    /** The form that it has in a manifest. */
    Key stored(String backupId, @Nullable EncryptionKey key) {
        byte[] json = CheckedJson.toJson(this).getBytes(StandardCharsets.UTF_8);
        return key == null ? Key.of(json) : SectionCipher.seal(key, Layout.manifestOf(backupId), json);
    }

    public static RangeStarts rangesIn(Manifest backup, @Nullable EncryptionKey key) {
        Configuration saved = in(backup, key);
        Key packed = saved == null ? null : saved.ranges;
        return packed == null ? RangeStarts.NONE : RangeStarts.unpack(packed);
    }

    /**
     * Whether this is a full of version 0.4.0, which may lack the end of a range. That version alone saved a
     * configuration without ranges. False if the keys cannot tell.
     */
    public static boolean mayLackKeys(Manifest backup, Keyring keys) {
        Keyring opening = keys.forChecking(backup);
        Configuration saved = backup.startsChain() && opening.opens(backup) ? in(backup, opening.keyOf(backup)) : null;
        return saved != null && saved.ranges == null;
    }

    /** False if the keys cannot tell. Given none, only a plain full can. */
    public static boolean hasSoundPast(Manifest full, @Nullable Keyring keys) {
        EncryptionKey key = keys == null ? null : keys.find(full.keyId());
        Configuration saved = full.encrypted() && key == null ? null : in(full, key);
        return saved != null && saved.soundPast;
    }

    /** Null for a backup that has none, such as one of version 0.3.0. */
    public static @Nullable Configuration in(Manifest backup, @Nullable EncryptionKey key) {
        Key stored = backup.configuration();
        if (stored == null) {
            return null;
        }
        String name = Layout.manifestOf(backup.id());
        try {
            return CheckedJson.MAPPER
                    .readerFor(Configuration.class)
                    .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(key == null ? stored.bytes() : SectionCipher.unseal(key, name, stored));
        } catch (IOException e) {
            throw ArchiveException.damaged(name, "its configuration is malformed");
        }
    }
}
