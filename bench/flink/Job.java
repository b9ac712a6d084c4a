import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.SimpleStreamFormat;
import org.apache.flink.core.fs.FSDataInputStream;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/** The biller's job, for sandboxes that stay on one host. Flink's timestamps are microseconds here. */
public final class Job {
  static final int WATERMARK = 0, CLAIM = 1, RENEW = 2, HIBERNATE = 3, REAP = 6, USAGE = 7; // types
  static final int RUNNING = 0, LEASE = 1; // amounts

  /** An event, or a cell's watermark. Each code is twice an amount's number, plus one if it is a term and no meter. */
  public static final class Event {
    public byte type;
    public long time;
    public String tenant, sandbox, dimensions;
    public byte[] codes;
    public long[] amounts;
  }

  /** Usage in one window. The key is the window's end, the tenant and the dimensions. */
  public static final class Line {
    public String key;
    public long[] amounts;
  }

  /** What is kept for a sandbox. Events wait, in order of time, until the watermark passes them. */
  public static final class Sandbox {
    public String tenant, dimensions = "";
    public boolean open, stopped, reaped;
    public long charged, leaseEnd, nextClose;
    public long[] terms, owed;
    public Event[] waiting = {};
  }

  /** A record is a type and a time. An event goes on with its three texts, and its codes and amounts. */
  static final class Format extends SimpleStreamFormat<Event> {
    private static final long serialVersionUID = 1;

    @Override
    public TypeInformation<Event> getProducedType() {
      return TypeInformation.of(Event.class);
    }

    @Override
    public Reader<Event> createReader(Configuration config, FSDataInputStream file) {
      DataInputStream in = new DataInputStream(new BufferedInputStream(file, 1 << 20));
      return new Reader<>() {
        @Override
        public Event read() throws IOException {
          int type = in.read();
          if (type < 0) return null;
          Event e = new Event();
          e.type = (byte) type;
          e.time = in.readLong();
          if (type == WATERMARK) return e;
          e.tenant = text();
          e.sandbox = text();
          e.dimensions = text();
          e.codes = new byte[in.read()];
          e.amounts = new long[e.codes.length];
          for (int i = 0; i < e.codes.length; i++) {
            e.codes[i] = in.readByte();
            e.amounts[i] = in.readLong();
          }
          return e;
        }

        private String text() throws IOException {
          byte[] bytes = new byte[in.readUnsignedShort()];
          in.readFully(bytes);
          return new String(bytes, StandardCharsets.UTF_8);
        }

        @Override
        public void close() throws IOException {
          in.close();
        }
      };
    }
  }

  static final class CellWatermarks implements WatermarkGenerator<Event> {
    @Override
    public void onEvent(Event e, long timestamp, WatermarkOutput out) {
      if (e.type == WATERMARK) out.emitWatermark(new Watermark(e.time - 1));
    }

    @Override
    public void onPeriodicEmit(WatermarkOutput out) {}
  }

  /** Adds up each sandbox's usage, and passes it on once a window. */
  static final class Charge extends KeyedProcessFunction<String, Event, Line> {
    private static final long serialVersionUID = 1;
    private final long window, through;
    private final int width;
    private transient ValueState<Sandbox> state;

    Charge(long window, long through, int width) {
      this.window = window;
      this.through = through;
      this.width = width;
    }

    @Override
    public void open(OpenContext context) {
      state = getRuntimeContext().getState(new ValueStateDescriptor<>("sandbox", Sandbox.class));
    }

    @Override
    public void processElement(Event e, Context context, Collector<Line> out) throws IOException {
      long end = e.time - e.time % window + window;
      if (e.type == USAGE) {
        out.collect(line(end, e.tenant, e.dimensions, meters(e, new long[width])));
        return;
      }
      Sandbox s = state.value();
      if (s == null) {
        s = new Sandbox();
        s.tenant = e.tenant;
        s.terms = new long[width];
      }
      if (s.nextClose == 0 || end < s.nextClose) {
        s.nextClose = end;
        context.timerService().registerEventTimeTimer(end - 1);
      }
      apply(s, Math.min(context.timerService().currentWatermark(), s.nextClose - 1), out);
      int at = s.waiting.length;
      s.waiting = Arrays.copyOf(s.waiting, at + 1);
      for (; at > 0 && s.waiting[at - 1].time > e.time; at--) s.waiting[at] = s.waiting[at - 1];
      s.waiting[at] = e;
      state.update(s);
    }

    @Override
    public void onTimer(long last, OnTimerContext context, Collector<Line> out) throws IOException {
      Sandbox s = state.value();
      apply(s, last, out);
      charge(s, s.nextClose);
      flush(s, out);
      boolean goesOn = s.open || s.waiting.length > 0;
      s.nextClose = goesOn && s.nextClose < through ? s.nextClose + window : 0;
      if (s.nextClose != 0) context.timerService().registerEventTimeTimer(s.nextClose - 1);
      state.update(s.reaped && !goesOn ? null : s);
    }

    private void apply(Sandbox s, long last, Collector<Line> out) {
      int n = 0;
      for (; n < s.waiting.length && s.waiting[n].time <= last; n++) {
        Event e = s.waiting[n];
        charge(s, e.time);
        if (!e.dimensions.isEmpty() && !e.dimensions.equals(s.dimensions)) {
          flush(s, out);
          s.dimensions = e.dimensions;
        }
        if (e.dimensions.equals(s.dimensions)) {
          s.owed = meters(e, s.owed == null ? new long[width] : s.owed);
        } else {
          out.collect(line(s.nextClose, s.tenant, e.dimensions, meters(e, new long[width])));
        }
        if (e.type == RENEW && s.stopped) continue;
        s.stopped = e.type == HIBERNATE || e.type == REAP;
        s.reaped = e.type == REAP;
        s.open = !s.stopped;
        if (e.type == CLAIM) Arrays.fill(s.terms, 0);
        for (int i = 0; i < e.codes.length; i++) {
          if ((e.codes[i] & 1) == 1) s.terms[e.codes[i] >> 1] = e.amounts[i];
        }
        s.leaseEnd = e.time + 1000 * (s.terms[LEASE] == 0 ? 3_600_000 : s.terms[LEASE]);
      }
      if (n > 0) s.waiting = Arrays.copyOfRange(s.waiting, n, s.waiting.length);
    }

    private void charge(Sandbox s, long until) {
      long ran = Math.min(until, s.leaseEnd) - s.charged;
      s.charged = until;
      if (!s.open || ran <= 0) return;
      if (s.owed == null) s.owed = new long[width];
      s.owed[RUNNING] += ran;
      for (int i = LEASE + 1; i < width; i++) s.owed[i] += ran * s.terms[i];
    }

    private void flush(Sandbox s, Collector<Line> out) {
      if (s.owed != null) out.collect(line(s.nextClose, s.tenant, s.dimensions, s.owed));
      s.owed = null;
    }

    private static long[] meters(Event e, long[] sum) {
      for (int i = 0; i < e.codes.length; i++) {
        if ((e.codes[i] & 1) == 0) sum[e.codes[i] >> 1] += e.amounts[i];
      }
      return sum;
    }

    private static Line line(long end, String tenant, String dimensions, long[] amounts) {
      Line l = new Line();
      l.key = end + " " + tenant + " " + dimensions;
      l.amounts = amounts;
      return l;
    }
  }

  static Line add(Line sum, Line l) {
    for (int i = 0; i < sum.amounts.length; i++) sum.amounts[i] += l.amounts[i];
    return sum;
  }

  static String print(Line l) {
    StringBuilder text = new StringBuilder(l.key);
    for (long amount : l.amounts) text.append('\t').append(amount);
    return text.toString();
  }

  /** The arguments are the run's directory, the parallelism, a window's length, the last window's end, and the number of amounts. */
  public static void main(String[] args) throws Exception {
    String dir = args[0];
    long window = Long.parseLong(args[2]), through = Long.parseLong(args[3]);
    Configuration config = new Configuration();
    config.setString("execution.checkpointing.dir", "file://" + dir + "/checkpoints");
    config.setString("pipeline.generic-types", "false");
    config.setString("rest.bind-address", "127.0.0.1");
    config.setString("taskmanager.memory.network.max", "512m");
    StreamExecutionEnvironment env = StreamExecutionEnvironment.createLocalEnvironment(Integer.parseInt(args[1]), config);
    env.enableCheckpointing(Duration.ofMinutes(5).toMillis()).getConfig().enableObjectReuse();
    env.fromSource(
            FileSource.forRecordStreamFormat(new Format(), new Path(dir, "events")).build(),
            WatermarkStrategy.<Event>forGenerator(context -> new CellWatermarks()).withTimestampAssigner((e, previous) -> e.time),
            "events")
        .filter(e -> e.type != WATERMARK && e.time < through)
        .keyBy(e -> e.tenant + "/" + e.sandbox)
        .process(new Charge(window, through, Integer.parseInt(args[4])))
        .keyBy(l -> l.key)
        .window(TumblingEventTimeWindows.of(Duration.ofMillis(window)))
        .reduce(Job::add)
        .map(Job::print)
        .sinkTo(FileSink.forRowFormat(new Path(dir, "lines"), new SimpleStringEncoder<String>()).build());
    env.execute();
  }
}
