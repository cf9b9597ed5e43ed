package io.stillframe.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.RowFormat;
import io.stillframe.backup.work.Totals;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportFileTest implements ImportFile.Listener {
    private static final String A = "{\"key\":\"YQ==\",\"ts\":\"5\",\"value\":\"MQ==\"}";
    private static final String B = "{\"key\":\"w6k=\",\"ts\":\"6\",\"value\":\"eCwgeQ==\"}";

    @TempDir
    Path dir;

    private final List<String> notes = new ArrayList<>();
    private Spaces spaces = Spaces.CHECK;
    private int chunkBytes = 128;
    private boolean isPipe;
    private Long rowCount;
    private Integer headerLine;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "key,value\na,1\né,\"x, y\"\n",
                "\uFEFFKey ,VALUE\r\né,\"x, y\"\r\n\r\n  \r\na,1",
                "value,key\r1,a\r\"x, y\",é\r",
                "sep=;\nkey;value;\na;1;\né;x, y;\n;;\n",
                "Our accounts\n\nkey\tnote\tvalue\na\tfirst\t1\né\t\tx, y\n",
                "Accounts|\r\n|\r\nkey|value\r\na|1\r\né|x, y\r\n",
                "key, value\na, 1\né, \"x, y\"\n",
                "\"key\",\"value\"\n\"a\",\"1\"\n\"é\",\"x, y\"\n",
                "\"key\", \"value\"\n\"a\", \"1\"\n\"é\", \"x, y\"\n",
                "id,\"Customer\nname\",key,value,note\n1,Ann,a,1,\n2,Bob,é,\"x, y\",\n",
                "key,value,\"Currency\r\n(EUR,USD)\"\r\na,1,EUR\r\né,\"x, y\",USD\r\n",
                "\"A title:\nkey,value\n\"\nvalue,key\n1,a\n\"x, y\",é\n",
                A + "\n" + B + "\n",
                "\uFEFF// saved by hand\r\n" + B + "\r\n \r\n" + A,
                A
                        + "\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r\r"
                        + B,
                A
                        + "\n{\n  \"value\": \"eCwg\\neQ==\",\n  \"expires\": null,\n  \"more\": {\"key\": []},\n  \"key\": \"w6k=\"\n}\n\n\n\n\n\n\n\n"
            })
    void filesAsPeopleSaveThemGiveTheSameRows(String text) throws IOException {
        assertThat(read(text)).containsExactly(row("a", "1"), row("é", "x, y"));
    }

    static Stream<Arguments> badFiles() {
        String many = (A + "\r\n").repeat(10);
        return Stream.of(
                arguments("", "it has no rows"),
                arguments("key,value", "it has no rows"),
                arguments("{a}1,1\n", "line 1: it is neither"),
                arguments("admin,ann\nkey,value\nuser,1\n", "line 1: it could be a row"),
                arguments("Accounts,\nadmin,ann\n,\nkey,value\nuser,1\n", "line 2: it could be a row"),
                arguments("title\n\nadmin,\nkey,value\nuser,1\n", "line 3: it could be a row"),
                arguments("1;\"a\nb\";x;y\nvalue;key\n1;user\n", "line 1: it could be a row"),
                arguments("a,\"1\" inch\nkey,value\nuser,1\n", "line 1: it could be a row"),
                arguments(A + "\nkey;value\nuser;1\n", "line 1: it could be a row"),
                arguments("key,value,key\n", "line 1: two columns are named 'key'"),
                arguments("title\nkey,value\na,\"1\n2\"\nb,x,y\n", "line 5: it has more fields"),
                arguments("key,value\na,1\nb\n", "line 3: it has no field for the column 'value'"),
                arguments("key,value,note\na,80,new\nb,1,200.50,\n", "line 3: it has more fields"),
                arguments("key,value\na,80\nb,1,\n", "line 3: it has more fields"),
                arguments("key,value,unit\na,80,EUR\nb,12", "line 3: it has fewer fields"),
                arguments("a,\"1\nkey,value\nb,2\"\n", "line 1: it is neither"),
                arguments("key,value,name\na,1,Ann\nvalue,key,name\n2,b,Bob\n", "line 3: it repeats the header"),
                arguments("key,value,name\na,1,Ann\nkey,town,Value \nb,Oslo,2\n", "line 3: it repeats the header"),
                arguments("value,key\n1,a\n\uFEFF\"key\",\"value\"\nb,2\n", "line 3: it repeats the header"),
                arguments("key,value\na,1\n\"value\", \"key\"\n2, b\n", "line 3: it repeats the header"),
                arguments(A.replace("MQ==", "active"), "line 1: the value is not a string in base64"),
                arguments(A.replace("MQ==", "100"), "line 1: the value is not a string in base64"),
                arguments(A.replace("MQ==", "MR=="), "line 1: the value is not a string in base64"),
                arguments("key,value\na,1\n,2\n", "line 3: the key is empty"),
                arguments("key,value\na,1\nb,\"2\nc,3\n", "line 3: a quote is not closed"),
                arguments("key, value\na, 1\nb, \"2\nc, 3\n", "line 3: a quote is not closed"),
                arguments("key,value\na,\"1\" inch\n", "line 2: a quote is not closed, text follows"),
                arguments("key,value\na ,1\n", "line 2: the key 'a"),
                arguments("key,value\na,1\nkey,value\n", "line 3: it repeats the header"),
                arguments("key,value\na,1\n\uFEFFkey,value\n", "line 3: "),
                arguments(
                        "key,value\nb,1\nc," + "2".repeat(90) + "\nb,3\n",
                        "line 4: the key 'b' is repeated from line 2"),
                arguments(many + "{\"key\":\"Yg==\",\"value\":null}\n" + many + "junk", "line 11: the value is null"),
                arguments(many + "{\"key\":\"Yg==\",\"value\":\"MQ", "line 11: it is not valid JSON"),
                arguments(many + "{\"key\":\"Yg==\"\n" + B, "line 11: it is not valid JSON"),
                arguments(many + "junk\n", "line 11: it is not valid JSON"),
                arguments(many + "{\"key\":\"user:1\",\"value\":\"\"}", "line 11: the key is not a string in base64"),
                arguments(many + "{\"resolved\":\"7\"}", "line 11: it has no \"key\""),
                arguments(many + "{\"key\":\"" + "a".repeat(200), "line 11: it is longer than any row"),
                arguments(A.replace("ts\":\"5", "key\":\"Yg=="), "line 1: it has \"key\" twice"),
                arguments(A.replace("ts\":\"5", "expires\":\"1900000000000"), "line 1: \"expires\" is '1900000000000'"),
                arguments("[" + A + "]", "line 1: it is a JSON array"));
    }

    @ParameterizedTest
    @MethodSource("badFiles")
    void theFirstBadLineIsNamed(String text, String message) {
        assertThatThrownBy(() -> read(text))
                .isInstanceOf(StillframeException.class)
                .hasMessageStartingWith(message);
    }

    @Test
    void anotherEncodingIsRefusedAndNotMisread() {
        String text = "key,value\na,1\né,2\n";

        assertThatThrownBy(() -> sort(text.getBytes(ISO_8859_1))).hasMessageStartingWith("line 3: it is not UTF-8");
        assertThatThrownBy(() -> sort(text.getBytes(UTF_16))).hasMessageStartingWith("line 1: it is not UTF-8");
    }

    @Test
    void aPipeThatEndsInsideALineIsRefused() throws IOException {
        isPipe = true;
        rowCount = 2L;
        assertThatThrownBy(() -> read("key,value\na,4775954\nb,477")).hasMessageStartingWith("line 3: the pipe ends");
        rowCount = 1L;
        assertThat(read("key,value\na,1\n")).containsExactly(row("a", "1"));
        assertThat(read(A)).containsExactly(row("a", "1"));
    }

    @Test
    void soIsAFileWhoseRowsAreCounted() throws IOException {
        String cut = "key,value\na,100000\nb,25";
        assertThat(read(cut)).hasSize(2);
        rowCount = 2L;
        assertThatThrownBy(() -> read(cut)).hasMessageStartingWith("line 3: it has no line end");
        assertThat(read(cut + "0000\n")).hasSize(2);
    }

    @Test
    void soIsAPipeWhoseWriterDiesBetweenTwoRows() {
        isPipe = true;
        assertThatThrownBy(() -> read("key,value\na,1\n")).hasMessageContainingAll("--run", "--rows");
        rowCount = 2L;
        assertThatThrownBy(() -> read("key,value\na,1\n"))
                .hasMessageStartingWith("its number of rows is 1, and --rows says 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s; exit 3", "(%s; exit 3) | cat", "(%s; exit 3); echo b,2", "%s; printf '\"'; exit 3"})
    void aProgramsOutputCountsOnlyIfAllOfItSucceeds(String failing) throws IOException {
        String whole = "echo key,value; echo a,1";
        try (var good = new ProducerOutput(whole);
                var bad = new ProducerOutput(failing.formatted(whole));
                SortedRows rows = sort(good)) {
            assertThat(rowsIn(rows, rows.span())).containsExactly(row("a", "1"));
            assertThatThrownBy(() -> sort(bad)).hasMessageStartingWith("the command ended with status 3");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo a,1 > >(sleep 1; cat)",
                "(sleep 1; echo a,1) &",
                "head -1 <(yes a,1)",
                "echo \"a,$(grep -c x /dev/null >/dev/null || echo 1)\"",
                "set +e; false; echo a,1 # it's whole"
            })
    void itGoesOnUntilItsLastWriterHasEnded(String rest) throws IOException {
        try (var output = new ProducerOutput("echo key,value; " + rest)) {
            // The JDK closes the pipe of a child that has ended only while nobody is reading.
            LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            assertThat(new String(output.readAllBytes(), UTF_8)).isEqualTo("key,value\na,1\n");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cat <(%s)", "echo \"$(%s)\"", "true > >(%s)", "(sleep 0.2; %s) &"})
    void aFailureInASubstitutionOrInTheBackgroundCountsToo(String around) throws IOException {
        try (var output = new ProducerOutput("echo key,value; " + around.formatted("sh -c 'echo a,1; exit 3'"))) {
            assertThatThrownBy(() -> sort(output)).hasMessageStartingWith("the command ended with status");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cat <(%s && true)", "cat <(%s) && true", "cat <(%s || exit 1)", "%s & wait"})
    void soDoesOneWhoseStatusBashDrops(String around) throws IOException {
        String command = "echo key,value; " + around.formatted("sh -c 'echo a,1; exit 3'");
        try (var output = new ProducerOutput(command)) {
            KnownIssue.expectedToFail(
                    "Expecting code to raise a throwable", () -> assertThatThrownBy(output::readAllBytes));
        }
        rowCount = 2L;
        try (var output = new ProducerOutput(command)) {
            assertThatThrownBy(() -> sort(output)).hasMessageStartingWith("its number of rows is 1, and --rows says 2");
        }
    }

    @Test
    void aTitleThatCouldBeARowIsLeftOutOnlyOnRequest() throws IOException {
        String text = "Accounts,\nExported,today\nkey,value\na,1\n";
        assertThatThrownBy(() -> read(text)).hasMessageContaining("--header-line 3");
        headerLine = 3;
        assertThat(read(text)).containsExactly(row("a", "1"));
        assertThatThrownBy(() -> read("b,2\n" + text)).hasMessageStartingWith("line 4: it is the header");
    }

    @Test
    void everyCharacterOfUnicodeIsRead() throws IOException {
        String edges = new String(new int[] {0xFFFD, 0xFFFE, 0xFFFF, 0x10000, 0x1F3FF, 0x10FFFF}, 0, 6);

        assertThat(read("key,value\na," + edges + "\n")).containsExactly(row("a", edges));
    }

    @Test
    void spacesAreDroppedOnlyOnRequest() throws IOException {
        assertThat(read("key,value\n\" a\", 1 \nb,\n")).containsExactly(row(" a", " 1 "), row("b", ""));
        assertThat(read("key,value,\"Name, full\"\na, 1,Ann\n")).containsExactly(row("a", " 1"));
        spaces = Spaces.KEEP;
        assertThat(read("key,value\n a , 1\n")).containsExactly(row(" a ", " 1"));
        spaces = Spaces.TRIM;
        assertThat(read("key,value\n a , 1\nb, \" 2\" \n")).containsExactly(row("a", "1"), row("b", " 2"));
    }

    @Test
    void theLargestKeyAndValueFitInEitherFormat() throws IOException {
        chunkBytes = SortLimits.ofThisProcess().chunkBytes();
        String key = "k".repeat(Limits.KEY_BYTES_MAX);
        String quotes = "\"".repeat(Limits.VALUE_BYTES_MAX);
        List<Version> rows = List.of(row(key, quotes));

        assertThatThrownBy(() -> read("key,value\n" + key + "k,1"))
                .hasMessageStartingWith("line 2: the key has 8,193 bytes");
        assertThat(read(jsonOf(rows))).isEqualTo(rows);
        assertThat(read("key,value\n" + key + ",\"" + quotes + quotes + "\"")).isEqualTo(rows);
        assertThatThrownBy(() -> read(jsonOf(List.of(row("a", quotes + "!")))))
                .hasMessageStartingWith("line 1: the value has 4,194,305 bytes");
    }

    @Test
    void aShuffledFileOfManyChunksCanBeReadInOrderFromAnyKey() throws IOException {
        chunkBytes = 128 << 10;
        Random random = new Random(1);
        TreeMap<Key, Version> expected = new TreeMap<>();
        while (expected.size() < 10_000) {
            boolean large = random.nextInt(100) == 0;
            Key key = Key.of(bytes(random, 1 + random.nextInt(large ? Limits.KEY_BYTES_MAX : 4)));
            long expires = random.nextBoolean() ? Version.NEVER : random.nextLong(1L << 60, Long.MAX_VALUE);
            expected.put(key, new Version(key, 0, bytes(random, random.nextInt(large ? 80_000 : 50)), expires));
        }
        List<Version> shuffled = new ArrayList<>(expected.values());
        Collections.shuffle(shuffled, random);

        try (SortedRows rows = sort(jsonOf(shuffled).getBytes(UTF_8));
                SortedRows inOrder = sort(jsonOf(List.copyOf(expected.values())).getBytes(UTF_8))) {
            assertThat(dir).isEmptyDirectory();
            assertThat(rows.checksum()).isEqualTo(inOrder.checksum());
            assertThat(rows.describe().bytes()).isEqualTo(Totals.of(shuffled, 0).logicalBytes());
            assertThat(rows.parts(8))
                    .hasSizeGreaterThan(4)
                    .flatMap(part -> rowsIn(rows, part))
                    .isEqualTo(List.copyOf(expected.values()));
            for (Version from : shuffled.subList(0, 10)) {
                assertThat(rowsIn(rows, Span.ALL.withStart(from.key())))
                        .isEqualTo(List.copyOf(expected.tailMap(from.key()).values()));
            }
        }
    }

    @Test
    void keysThatDifferOnlyLateOrInLengthAreOrdered() throws IOException {
        chunkBytes = 32 << 10;
        Random random = new Random(1);
        List<Version> rows = Stream.generate(() -> random.ints(random.nextInt(30), 0, 12)
                        .mapToObj(n -> n > 1 ? "\0" : n == 1 ? "é" : "a")
                        .collect(Collectors.joining("", "shared/", "")))
                .distinct()
                .limit(3000)
                .map(key -> row(key, ""))
                .toList();

        assertThat(read(jsonOf(rows)))
                .isEqualTo(
                        rows.stream().sorted(Comparator.comparing(Version::key)).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ", "})
    void csvIsNeverCutInsideQuotes(String separator) throws IOException {
        Random random = new Random(1);
        List<String> pieces = List.of("\"", "\n", "\r\n", ",", "x", " ", "é");
        List<Version> rows = new ArrayList<>();
        StringBuilder text = new StringBuilder("\"a title\r\nkey" + separator + "value\r\n");
        for (int n = 1000; n < 1500; n++) {
            String value =
                    random.ints(10, 0, pieces.size()).mapToObj(pieces::get).collect(Collectors.joining());
            String key = n + (n % 3 == 0 ? "\"disk" : "");
            rows.add(row(key, value));
            text.append(key + separator + '"' + value.replace("\"", "\"\"") + "\"\r\n");
        }

        assertThat(read(text.toString())).isEqualTo(rows);
        assertThatThrownBy(() -> read(text + "short"))
                .hasMessageStartingWith("line " + (text.toString().lines().count() + 1) + ":");
    }

    @Test
    void whatIsLeftOutIsMentioned() throws IOException {
        read("title\nkey,TTL,value\na,60,1\n");
        read(A.replace("ts", "Expires") + B);

        assertThat(notes)
                .containsExactly(
                        "The header is on line 2. What is above it is left out.",
                        "The column 'ttl' is left out.",
                        "The field 'Expires' is left out.");
    }

    @Override
    public void onRead(long bytes) {}

    @Override
    public void onChecked(double fraction) {}

    @Override
    public void onNote(String note) {
        notes.add(note);
    }

    @Test
    void hexTextIsNotTakenToShrinkInAStore() throws IOException {
        Random random = new Random(1);
        chunkBytes = 64 << 10;
        String text = IntStream.range(0, 200)
                .mapToObj(number -> "k" + number + "," + HexFormat.of().formatHex(bytes(random, 512)) + "\n")
                .collect(Collectors.joining("", "key,value\n", ""));

        try (SortedRows rows = sort(text.getBytes(UTF_8))) {
            assertThat(rows.describe().compressedBytes())
                    .isGreaterThan(rows.describe().bytes() * 9 / 10);
        }
    }

    private SortedRows sort(byte[] file) throws IOException {
        return sort(new ByteArrayInputStream(file));
    }

    private SortedRows sort(InputStream file) throws IOException {
        return ImportFile.sort(
                file, isPipe, new Declared(spaces, rowCount, headerLine), new SortLimits(dir, 3, chunkBytes, 12), this);
    }

    private List<Version> read(String text) throws IOException {
        try (SortedRows rows = sort(text.getBytes(UTF_8))) {
            return rowsIn(rows, rows.span());
        }
    }

    private static List<Version> rowsIn(SortedRows sorted, Span span) {
        List<Version> rows = new ArrayList<>();
        MergedRuns source = sorted.in(span);
        while (source.peek() != null) {
            ByteWriter row = new ByteWriter(64);
            source.moveTo(row, Run.LINE_BYTES);
            VersionView view = new VersionView();
            RowFormat.show(row.toBytes(), 0, view);
            rows.add(view.toVersion());
        }
        return rows;
    }

    private static String jsonOf(List<Version> rows) {
        Base64.Encoder base64 = Base64.getEncoder();
        return rows.stream()
                .map(row -> "{\"key\":\"%s\",\"value\":\"%s\",\"expires\":%s}\n"
                        .formatted(
                                base64.encodeToString(row.key().bytes()),
                                base64.encodeToString(row.value()),
                                row.expires() == Version.NEVER ? null : row.expires()))
                .collect(Collectors.joining());
    }

    private static byte[] bytes(Random random, int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    private static Version row(String key, String value) {
        return new Version(Key.of(key), 0, value.getBytes(UTF_8));
    }
}
