package dev.stagewrite.query.source;

import static dev.stagewrite.query.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A CSV file gives the values that were written, or a refusal that names an option. */
class CsvMisreadTest extends InputTestBase {
  private List<String> readRows(String text, String... options) {
    try {
      fixture.writeFile("rates.csv", text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fixture.csvOptions.put("t", List.of(options));
    return fixture.readRows("rates.csv");
  }

  private List<String> readDeclared(String type, String cells) {
    return readRows("v\n" + cells.replace('|', '\n'), "type.v=" + type);
  }

  @Test
  void refusesValueThatItsDeclaredTypeWouldChange() {
    for (String pair :
        List.of(
            "DATE=13-01-27",
            "DATE=2027-01-13 00:00:00.0000001",
            "DATE=2027-01-13 00:00:00-05:00",
            "TIMESTAMP=13 01 27 10:00",
            "TIMESTAMP=2027-01-13 23:05:00-05:00",
            "TIMESTAMP=2027-01-13 23:05:00 Europe/Berlin",
            "TIMESTAMPTZ=2027-01-13 09:05:30.1234567",
            "TIME=2027-01-13 09:05:00",
            "TIME=09:05:00+02",
            "DOUBLE=9007199254740993",
            "DOUBLE=1e-999",
            "BIGINT=0x10",
            "BIGINT=1.0000000000000000001",
            "INTEGER=3000000000",
            "DECIMAL(38,2)=123456789012345678901234.567")) {
      String[] parts = pair.split("=");
      assertInvalid(() -> readDeclared(parts[0], parts[1]), parts[1], parts[0]);
    }
    assertInvalid(
        () -> readRows("v\n1.250\n2.5\n", "type.v=DECIMAL(9,3)", "decimal=comma"), "'2.5'");
  }

  @Test
  void convertsValueThatItsDeclaredTypeHolds() {
    assertThat(readDeclared("BIGINT", "007|+49|2.0|1e3")).containsExactly("7", "49", "2", "1000");
    assertThat(readDeclared("DOUBLE", "0.10000000000000001|1e300|-inf"))
        .containsExactly("0.1", "1e+300", "-inf");
    assertThat(readDeclared("BOOLEAN", "1|no")).containsExactly("true", "false");
    assertThat(readDeclared("DATE", "2027-01-13 00:00")).containsExactly("2027-01-13");
    assertThat(readDeclared("TIMESTAMPTZ", "2027-01-13 10:00:00 Europe/Berlin"))
        .containsExactly("2027-01-13 14:30:00+05:30");
    assertThat(readRows("v\n1.250\n007\n", "type.v=BIGINT", "decimal=comma"))
        .containsExactly("1250", "7");
  }

  @Test
  void keepsEveryDigit() {
    assertThat(readRows("v\n12345678901.12345678\n0E-8\n1.2E-7\n"))
        .containsExactly("12345678901.12345678", "0.00000000", "0.00000012");
    assertThat(readRows("v\n1.50000000\n0E-8\n")).containsExactly("1.50000000", "0.00000000");
    assertThat(readRows("v\n0.30000000000000004\n1e-05\n"))
        .containsExactly("0.30000000000000004", "1e-05");
    assertInvalid(() -> readRows("v\n2027-01-13 09:05:30.1234567\n"), "microsecond", "VARCHAR");
    assertThat(readRows("v\n2027-01-13 09:05:30.1234560\n"))
        .containsExactly("2027-01-13 09:05:30.123456");
  }

  @Test
  void keepsDottedCodes() {
    assertThat(readRows("k,v\na,192.168.100.101\n")).containsExactly("a|192.168.100.101");
    assertInvalid(() -> readRows("k;v\na;192.168.100.101\nb;10.100.100.102\n"), "decimal=comma");
    assertThat(readRows("k;v\na;1.234.567\nb;12\n")).containsExactly("a|1234567", "b|12");
    assertThat(readRows("k;v\na;1.234.567\n", "decimal=comma")).containsExactly("a|1234567");
  }

  @Test
  void refusesFileThatTwoDelimitersFit() {
    for (String separator : List.of(";", "|", "\t")) {
      String text = "ACME,HAM" + separator + "RTM,120\n";
      assertInvalid(() -> readRows(text, "header=false"), "t.delimiter=comma");
      assertThat(readRows(text, "header=false", "delimiter=comma"))
          .containsExactly("ACME|HAM" + separator + "RTM|120");
    }
    assertThat(readRows("a;1,5\nb;2,5\n", "header=false")).containsExactly("a|1.5", "b|2.5");
    assertThat(readRows("k;weight, kg\na;1,5\n")).containsExactly("a|1.5");
  }

  @Test
  void refusesDoubledBackslashThatSparkMayHaveWritten() {
    String text = "v\n\"C:\\\\scans,old\"\n";
    assertInvalid(() -> readRows(text), "t.escape=backslash");
    assertThat(readRows(text, "escape=backslash")).containsExactly("C:\\scans,old");
    assertThat(readRows("v\n\"\\\\host\\scans,old\"\n")).containsExactly("\\\\host\\scans,old");
  }

  @Test
  void refusesRowThatMayBeATotal() {
    for (String rows :
        List.of(
            "a,x,1.50\nb,x,2\nGesamt,x,3.50",
            "a,x,1.50\nb,x,2\nall,,3.50",
            "a,x,1.33\nb,x,1.33\n,Total due,2.67",
            "a,x,10.25\nb,x,2\nc,x,7.10\nSum,x,19",
            "a,x,10.25\nb,x,2\nc,x,7.10\nall,x,19.35",
            "a,x,1\nb,x,2\nSubtotal,x,3\nc,x,9",
            "Total Express,x,120.50\nb,x,80.25\nc,x,99.10\nTotal,x,299.85",
            "a,lump sum,120.50\nb,x,80.25\nc,x,99.10\n,x,299.85",
            "a,x,100.50\nb,x,-200.25\nc,x,300.10\n,x,200.35",
            "a,x,500.25\nb,x,120.50\nc,x,-120.50\n,x,500.25",
            "Total,x,299.85\na,x,120.50\nb,x,80.25\nc,x,99.10\n,x,299.85",
            "Previous total,x,41.10\na,x,120.50\nb,x,80.25\n,x,200.75",
            "Total,x,3\na,x,1\nb,x,2")) {
      String text = "k,note,v\n" + rows;
      assertInvalid(() -> readRows(text), "total of column 'v'", "t.totals=data");
      assertThat(readRows(text, "totals=data")).hasSize((int) rows.lines().count());
    }
    assertThat(readRows("id,v\n1,1.25\n2,2.50\n3,3.75\n")).hasSize(3);
    assertThat(readRows("k,v\na,19.99\nb,-19.99\nc,19.99\nd,19.99\n")).hasSize(4);
  }

  @Test
  void excludesNumericNullTextFromTotal() {
    assertInvalid(
        () -> readRows("k,v\na,120.50\nb,-999\nc,99.10\nTotal,219.60\n", "null=-999"),
        "total of column 'v'");
  }

  @Test
  void refusesSmallTotalAndTotalBesideStatistics() {
    for (String rows :
        List.of(
            "a,x,1\nb,x,2\nAll,x,3",
            "a,x,1\nb,x,2\n-,x,3",
            "a,,1\nb,x,2\n,x,3",
            "a,x,10\nb,x,30\n,x,40\nAverage,x,20\nCount,x,2",
            "a,x,10\nb,x,30\nAverage,x,20\nTotal,x,40",
            "a,x,10\nb,x,30\nAverage,x,20\n,x,40")) {
      assertInvalid(() -> readRows("k,note,v\n" + rows), "total of column 'v'");
    }
  }

  @Test
  void readsThreeAmountsThatResembleATotal() {
    for (String rows :
        List.of(
            "a,199.99\nb,399.98\nc,599.97",
            "a,1.60934\nb,3.21869\nc,4.82803",
            "a,129.99\nb,129.99\nc,259.98",
            "a,129.99\nb,0\nc,129.99\nd,259.98\ne,0",
            "a,259.98\nb,389.97\nc,649.95",
            "a,49.99\nb,99.99\nc,149.99",
            "a,1\nb,12345\nc,12346",
            "a,12500\nb,37600\nc,50100",
            "a,1234.56\nb,789.01\nc,2023.57\nd,5.00")) {
      assertThat(readRows("k,v\n" + rows)).hasSize((int) rows.lines().count());
    }
  }

  @Test
  void readsRowsWhoseCellsReadLikeStatistics() {
    for (String rows :
        List.of(
            "a,min,100\nb,min,125\nc,min,150\nd,min,375\ne,min,20",
            "a,EXP,100\nb,EXP,125\nc,EXP,150\nd,EXP,375\ne,STD,20",
            "a,kg,100\nb,kg,125\nc,kg,150\nd,kg,375\ne,count,20",
            "Ann,x,100\nBob,x,125\nEve,x,150\nJoe,x,375\nMax,x,20",
            "a,x,100\nMax,x,40\nb,x,125\nc,x,150\nd,x,375",
            "a,x,10\nb,STD,30\nTotal Express,x,10")) {
      assertThat(readRows("k,note,v\n" + rows)).hasSize((int) rows.lines().count());
    }
  }

  @Test
  void refusesTotalBesideStatisticsThatTheAmountsConfirm() {
    for (String rows :
        List.of(
            "a,x,10\nb,x,30\n,x,40\nMin,x,10\nMax,x,30\nstd,x,14.14\nSTD,x,10.0",
            "a,x,10\nb,x,30\n,x,40\n2027,Average,20\n2027,Count,2",
            "a,x,10\nb,x,30\n,x,40\n,Average per day,1.29",
            "a,x,10\nb,x,0\nc,x,30\n2027,Average,13.33\n2027,Total,40",
            "a,x,10\nb,x,15\nc,x,35\n2027,Median,15\n2027,Total,60",
            "a,x,10\nb,x,15\nc,x,35\n,x,60\n2027,Median,15",
            "a,x,10\nb,x,0\nc,x,30\n,x,40\nStd,x,15.28",
            "a,x,10\nb,x,30\n2027,Count,7\nTotal,x,40",
            "a,x,10\nb,x,30\nMax,x,30\nTotal,x,40")) {
      assertInvalid(() -> readRows("k,note,v\n" + rows), "total of column 'v'");
    }
  }

  @Test
  void refusesTotalBelowAverageRating() {
    for (String rows :
        List.of(
            "a,Good,120\nb,Average,55\nc,Poor,60\nAverage,,78.33\nTotal,,235",
            "a,Good,120\nb,Poor,60\nc,Average,55\n2027,Average,78\n2027,Total,235",
            "a,Good,100\nb,Poor,50\nc,Average,75\nd,Good,15\nAverage,,60\nTotal,,240",
            "a,Good,120\nb,Average,55\nc,Poor,60\nAverage,,78.33\n,,235",
            "a,Good,120\nb,Average,55\nc,Poor,60\n,,235\nMin,,55\nMax,,120",
            "a,x,1\nb,x,2\nc,x,5\n,x,8\n2027,Average,3",
            "a,x,1\nb,x,2\nc,x,5\n2027,Average,3\n,x,8")) {
      assertInvalid(() -> readRows("k,note,v\n" + rows), "total of column 'v'");
    }
  }

  @Test
  void refusesTotalBelowGroupAverages() {
    String rows =
        "k,shop,v\nN,a,120.50\nN,b,80.10\nN,Average,100.30\nS,c,310.00\nS,d,250.46\nS,Average,280.23\n";
    for (String total : List.of(",,761.06", "Company,x,761.06", ",,761.06\n,Average,190.27")) {
      assertInvalid(() -> readRows(rows + total), "total of column 'v'");
    }
  }

  @Test
  void readsCoincidentalSumAboveAverageRatings() {
    assertThat(readRows("k,note,v\na,Good,100\nb,Poor,125\nc,Good,150\nd,Good,375\ne,Average,20"))
        .hasSize(5);
  }

  @Test
  void refusesTotalBelowAverageRowsThatHoldGroupSums() {
    String text =
        """
        region,carrier,shipments,transit_days
        North,DHL,140,2.0
        North,UPS,60,4.0
        North,Average,200,2.6
        South,DHL,280,3.0
        South,UPS,290,5.0
        South,Average,570,4.0
        Company,,770,3.6
        """;
    assertInvalid(() -> readRows(text), "total of column 'shipments'");
  }

  @Test
  void refusesLabelledTotalBelowOneRowAndItsAverage() {
    String text =
        """
        region,carrier,pieces,amount
        North,DHL,7,212.45
        North,Average,7.00,212.45
        ,Total North,7,212.45
        """;
    assertInvalid(() -> readRows(text), "total of column 'pieces'");
  }

  @Test
  void refusesSubtotalsThatOtherRowsFollow() {
    String text =
        """
        employee,item,amount
        Ann,Salary,4000
        Ann,Allowance,500
        Ann,Total Earnings,4500
        Ann,Tax,912.35
        Ann,Net Pay,3587.65
        Bob,Salary,2850
        Bob,Allowance,325
        Bob,Total Earnings,3175
        Bob,Tax,540.10
        Bob,Net Pay,2634.90
        """;
    assertInvalid(() -> readRows(text), "total of column 'amount'");
  }

  @Test
  void refusesSmallTotalBelowGroupAverages() {
    for (String rows :
        List.of(
            "N,a,10\nN,b,30\nN,Average,17\nS,c,5\nS,d,15\nS,Average,8\nCompany,,60",
            "1,a,10\n2,b,30\n3,Average,20\n4,c,5\n5,d,15\n6,Average,10\n7,,60",
            "1,a,10\n2,Average,10\n3,c,5\n4,d,16\n5,Average,10.5\n6,,31",
            "a,x,10\nb,x,30\nQ1,Average,17\nc,x,5\nd,x,15\nQ2,Average,8\n,,60")) {
      assertInvalid(() -> readRows("k,note,v\n" + rows), "total of column 'v'");
    }
  }

  @Test
  void readsLedgerThatRepeatsAnOpenAmount() {
    assertThat(readRows("k,v\na,500.00\nb,-500.00\nc,120.50\nd,120.50\n")).hasSize(4);
    assertThat(readRows("k,v\na,120.50\nb,500.00\nc,-500.00\nd,120.50\n")).hasSize(4);
    assertThat(readRows("k,v\nAnn,1\nBob,2\nEve,3\nMax,4\n")).hasSize(4);
  }

  @Test
  void readsZoneNamesBesideOffsets() {
    assertThat(
            readDeclared(
                "TIMESTAMPTZ",
                "2027-01-13 10:00:00+01|2027-01-13 10:00:00 Europe/Berlin|2027-01-13 09:00:00 UTC"))
        .hasSize(3)
        .containsOnly("2027-01-13 14:30:00+05:30");
  }

  @Test
  void keepsTimeRangesAsText() {
    assertThat(readRows("id,v\n1,13.01.2027 08:00-10:00\n2,14.01.2027 09:00-17:00\n"))
        .containsExactly("1|13.01.2027 08:00-10:00", "2|14.01.2027 09:00-17:00");
  }

  @Test
  void refusesOffsetThatMayEndATimeRange() {
    for (String cell :
        List.of(
            "13.01.2027 08:00-12:00",
            "2027-01-13 22:00-06:00",
            "1/13/2027 8:00-10",
            "1/13/2027 8:00AM-10:00",
            "1/13/2027 8:00 pm-10:00")) {
      assertInvalid(() -> readRows("id,v\n1," + cell), cell, "t.type.v=VARCHAR", "TIMESTAMPTZ");
    }
    assertInvalid(() -> readRows("id,v\n1,2027-01-13T08:00-16:00"), "t.type.v=VARCHAR");
    assertThat(readDeclared("TIMESTAMPTZ", "2027-01-13 08:00-10:00"))
        .containsExactly("2027-01-13 23:30:00+05:30");
  }

  @Test
  void spaceInOneTimeRangeIsNoEvidenceOfOffsets() {
    for (String cells :
        List.of(
            "13.01.2027 08:00-10:00\n14.01.2027 09:00 -11:00",
            "14.01.2027 09:00 -11:00\n13.01.2027 08:00-10:00")) {
      assertInvalid(() -> readRows("v\n" + cells), "may be a time range");
      assertThat(readRows("v\n" + cells + "\n15.01.2027 09:00-17:00"))
          .containsAll(cells.lines().toList());
    }
  }

  @Test
  void readsUnambiguousOffsets() {
    for (String cells :
        List.of(
            "2027-01-13T08:00-10:00",
            "2027-01-13 06:00:00-12:00",
            "2027-01-13 08:00 -10:00",
            "2027-01-13 08:00-1000",
            "2027-01-13 08:00-10:00\n2027-01-14 08:00+14:00")) {
      assertThat(readRows("v\n" + cells)).containsOnly("2027-01-13 23:30:00+05:30");
    }
  }
}
