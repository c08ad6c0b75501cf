//! The files that `fernhollow import` refuses as ambiguous or possibly damaged, and the similar ones that it accepts.

use vsrlog::Wait;

use self::Expected::{Paid, Refused};
use crate::fixture::TestCluster;

enum Expected {
    /// A part of the error. The ledger receives no write.
    Refused(&'static str),
    /// What the accounts 2 and 3 gain.
    Paid([i128; 2]),
}

/// The id of the bug that the file has shown, the arguments, the file, and its outcome.
#[rustfmt::skip]
const CASES: &[(&str, &str, &str, Expected)] = &[
    // Without a control sum, nothing shows that rows are missing.
    ("", "transfers", "from,to,amount\n1,2,5\n", Refused("pass --no-control-sum")),
    ("", "transfers --no-control-sum", "from,to,amount\n1,2,5\n", Paid([5, 0])),
    ("", "transfers --control-sum 12", "from,to,amount\n1,2,5\n", Refused("add up to")),
    ("", "transfers --control-sum 5 --row-count 2", "from,to,amount\n1,2,5\n", Refused("--row-count is 2")),
    ("", "transfers --no-control-sum", "from,to,amount\n", Refused("no row after its header")),
    ("", "transfers --control-sum 0", "from,to,amount\n", Paid([0, 0])),
    ("break-import-8", "balances --against 1 --control-sum 0", "account,balance\n", Refused("--row-count")),
    ("", "balances --against 1 --control-sum 0 --row-count 2", "account,balance\n2,5\n3,-5\n", Paid([5, -5])),
    // Every column is read or ignored.
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,PaymentStatus\n1,2,5,approved\n1,3,7,cancelled\n", Refused("columns that the import does not read")),
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,State\n1,2,5,approved\n1,3,7,cancelled\n", Refused("columns that the import does not read")),
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,Debit/Credit Indicator\n1,2,5,D\n1,3,7,C\n", Refused("columns that the import does not read")),
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,CreditDebitIndicator\n1,2,5,D\n1,3,7,C\n", Refused("columns that the import does not read")),
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,InstdAmtCcy\n1,2,5,EUR\n1,3,7,ISK\n", Refused("columns that the import does not read")),
    ("break-import-2", "transfers --no-control-sum", "From,To,Amount,Valuta\n1,2,5,EUR\n1,3,7,USD\n1,3,7,PHP\n", Refused("columns that the import does not read")),
    ("break-import-2", "balances --against 1 --no-control-sum", "Account,Balance,Type\n2,5,D\n3,7,C\n", Refused("columns that the import does not read")),
    ("break-import-2", "balances --against 1 --no-control-sum", "Account,Balance,Type\n2,5,Dr.\n3,7,Cr.\n", Refused("columns that the import does not read")),
    ("break-import-2", "balances --against 1 --no-control-sum", "Account,Balance,Side\n2,5,Debit\n3,7,Credit\n4,0,-\n", Refused("columns that the import does not read")),
    ("break-import-2b", "transfers --no-control-sum", "from,to,amount,stato\n1,2,5,approvato\n1,3,7,annullato\n", Refused("--ignore-column \"stato\"")),
    ("break6-import-6", "transfers --no-control-sum", "from,to,amount,Valuta\n1,2,500,php\n1,3,750,isk\n", Refused("columns that the import does not read")),
    ("files-20", "transfers --no-control-sum", "from,to,amount,currency\n1,2,5000,JPY\n", Refused("columns that the import does not read")),
    ("files-20", "transfers --no-control-sum", "from,to,amount,unique_ref\n1,3,5000,INV-7\n", Refused("columns that the import does not read")),
    ("break-import-4", "balances --against 1 --no-control-sum", "Account,Opening Balance,Movement,Balance\n2,500,-300,200\n", Refused("\"opening_balance\"")),
    ("break-import-4", "balances --against 1 --control-sum 500 --ignore-column movement --ignore-column balance", "Account,Opening Balance,Movement,Balance\n2,500,-300,200\n", Paid([500, 0])),
    ("files-4", "balances --against 1 --no-control-sum --decimals 2", "ID,Account Number,Balance\n2,1001,250.10\n", Refused("have no header")),
    ("", "accounts", "ID,Account Number\n7,1003\n", Refused("\"account_number\"")),
    ("files-11", "transfers --control-sum 500 --ignore-column date", "Date,Value Date,From,To,Amount\n2027-01-08,2027-01-11,1,2,500\n", Paid([500, 0])),
    ("files-11", "balances --against 1 --control-sum 500 --ignore-column id", "ID,Account,Balance\n1,3,500\n", Paid([0, 500])),
    ("files-6", "accounts --row-count 2 --ignore-column name --ignore-column address", "account;name;address\n101;Ann Lee;1 Main St, Salem, OR\n102;Bob Roy;2 Oak St, Dover, ID\n", Paid([0, 0])),
    ("break6-import-2", "transfers --control-sum 1250 --ignore-column country", "from,to,amount,Country\n1,2,500,CHE\n1,3,750,CHE\n", Paid([500, 750])),
    ("", "transfers --no-control-sum --ignore-column amount", "from,to,amount,amount\n1,2,5,7\n", Refused("have no header")),
    ("", "transfers --no-control-sum", "from,to,amount,amount\n1,2,5,7\n", Refused("two columns for amount")),
    ("", "transfers --no-control-sum", ",from,to,amount\n0,1,2,5\n", Refused("--ignore-column 1")),
    ("", "transfers --no-control-sum --ignore-column 1", ",from,to,amount\n0,1,2,5\n", Paid([5, 0])),
    ("", "transfers --control-sum 1.234,50 --decimals 2 --column from=Von --column to=An --column amount=Betrag", "Von;An;Betrag\n1;2;1.234,50\n", Paid([123450, 0])),
    ("", "transfers --no-control-sum --column reference=Zweck", "from,to,amount\n1,2,5\n", Refused("no column \"zweck\"")),
    ("", "transfers --no-control-sum --column sum=Betrag", "from,to,amount\n1,2,5\n", Refused("the field \"sum\"")),
    // Intact files are accepted, whatever their values resemble.
    ("break5-2", "transfers --control-sum 7800 --decimals 2 --ignore-column centre --ignore-column tax", "from,to,amount,centre,tax\n1,3,7000,410,1330.00\n1,2,800,410,152.00\n", Paid([80000, 700000])),
    ("break6-import-4", "transfers --control-sum 1270 --decimals 2 --ignore-column cost_center", "from,to,amount,cost_center\n1,2,500,4100\n1,3,750,4200\n1,3,20,n/a\n", Paid([50000, 77000])),
    ("break3-clients-6", "transfers --control-sum 1250 --decimals 2 --decimal-mark . --ignore-column cost_center", "from,to,amount,cost_center\n1,2,500,4100\n1,3,750,4200\n", Paid([50000, 75000])),
    ("break3-clients-6", "transfers --control-sum 1400 --ignore-column fee", "from,to,amount,fee\n1,2,500,0\n1,3,900,100\n", Paid([500, 900])),
    ("break2-clients-2", "transfers --control-sum 3.750 --decimals 3 --decimal-mark . --ignore-column quantity", "from,to,amount,quantity\n1,2,1.250,3\n1,3,2.500,4\n", Paid([1250, 2500])),
    ("break4-repairs-3", "transfers --control-sum 7050 --ignore-column department --ignore-column centre", "from,to,amount,department,centre\n1,2,50,10,100\n1,3,7000,HQ,100\n", Paid([50, 7000])),
    ("", "transfers --control-sum 7", "Payroll,January 2027\nsep=,\n\nfrom,to,amount\n1,2,7\n", Paid([7, 0])),
    ("", "transfers --control-sum 1235.50 --decimals 2", "from, to, \"amount\", \"reference\"\n1, 2, \"1,234.50\", \"Smith, J\"\n1, 3, 1, \"a, \"\"b\"\" \"\n", Paid([123450, 100])),
    ("", "transfers --control-sum 3 --ignore-column memo", "from,to,amount,memo\n1,2,1,\"a \"\"b\"\"\r\nc\"\r\n\r\n1,2,2,5\" pipe", Paid([3, 0])),
    ("", "transfers --control-sum 7", "from,to,amount,,\r\n1,2,1\r\n1,2,2,,,\r\n1,2,4", Paid([7, 0])),
    ("", "transfers --control-sum 500", "from;to;amount;code;\n1;2;500;7;\n", Paid([500, 0])),
    // An amount that an unquoted comma splits changes the field count or the sum.
    ("files-18", "transfers --control-sum 1234.56 --decimals 2 --ignore-column memo", "from,to,amount,memo\n1,3,1,234.56\n", Refused("add up to")),
    ("break-import-3", "transfers --control-sum 1239.56 --decimals 2 --ignore-column invoice", "From,To,Amount,Invoice\n1,3,5.00,77123\n1,2,1,234.56\n", Refused("add up to")),
    ("break-import-3", "transfers --control-sum 1239 --decimals 2 --decimal-mark .", "From,To,Amount,Reference\n1,3,5,INV-7\n1,2,1,234\n", Refused("add up to")),
    ("break-import-3", "transfers --control-sum 17,50 --decimals 2 --decimal-mark ,", "From,To,Amount,Reference\n1,3,5,INV-7\n1,2,12,50\n", Refused("add up to")),
    ("clients2-2", "transfers --control-sum 1934,56 --decimals 2 --decimal-mark , --ignore-column memo", "from,to,amount,memo\n1,2,700,rent\n1,3,1.234,56\n", Refused("add up to")),
    ("clients2-2", "transfers --control-sum 1934,56 --decimals 2 --ignore-column memo", "from,to,amount,memo\n1,2,700,rent\n1,3,1 234,56\n", Refused("add up to")),
    ("clients2-2", "transfers --control-sum 1934,56 --decimals 2 --ignore-column memo", "from,to,amount,memo\n1,2,700,rent\n1,3,1\u{a0}234,56\n", Refused("add up to")),
    ("clients2-2", "balances --against 1 --control-sum 687,50 --decimals 2 --ignore-column memo", "account,balance,memo\n2,700,rent\n3,12,50-\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 687,50 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,\u{2212}12,50\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 687,50 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,- 12,50\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 687,50 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,12,50 -\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 1934,56 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,1234,5600\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 1934,56 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,1'234,56\n", Refused("add up to")),
    ("break2-clients-5", "balances --against 1 --control-sum 1934,56 --decimals 2 --decimal-mark , --ignore-column memo", "account,balance,memo\n2,700,rent\n3,1.234,56\n", Refused("add up to")),
    ("break3-clients-3", "transfers --control-sum 100500 --decimals 2 --ignore-column memo --ignore-column note", "from,to,amount,memo,note\n1,3,500.00,rent,January\n1,2,1,00,000.00\n", Refused("add up to")),
    ("break4-repairs-2", "transfers --control-sum 1235067.89 --decimals 2 --ignore-column memo", "from,to,amount,reference,memo\n1,3,500.00,7001,rent\n1,2,1,234,567.89\n", Refused("add up to")),
    ("break5-1", "transfers --control-sum 1235067.89 --decimals 2 --ignore-column fee --ignore-column memo", "from,to,amount,fee,memo\n1,3,500.00,2.50,rent\n1,2,1,234,567.89\n", Refused("add up to")),
    ("", "transfers --no-control-sum --decimals 2 --ignore-column memo", "from,to,amount,memo\n1,2,5.00,rent\n1,3,1,234.56\n", Refused("its amount may be 1,234.56")),
    ("", "transfers --no-control-sum --decimals 2 --ignore-column memo", "from,to,amount,reference,memo\n1,2,1,234,567.89\n", Refused("its amount may be 1,234")),
    ("", "transfers --no-control-sum --decimals 2", "from,to,amount,reference\n1,2,1234,5600\n", Refused("its amount may be 1234,5600")),
    ("", "balances --against 1 --no-control-sum --decimals 2 --ignore-column memo", "account,balance,memo\n3,12,50-\n", Refused("its balance may be 12,50-")),
    ("", "transfers --no-control-sum --ignore-column memo", "from,to,amount,memo\n1,2,500,rent\n1,3,1,234.56\n", Refused("its amount may be 1,234.56")),
    ("", "transfers --no-control-sum --decimals 2 --ignore-column memo", "from,to,amount,memo\n1,3,1,234.567\n", Refused("its amount may be 1,234.567")),
    ("", "transfers --no-control-sum --assume-intact", "from,to,amount,code\n1,2,1,234\n", Paid([1, 0])),
    ("", "transfers --no-control-sum", "from,to,amount,code\n1,2,\"1\",234\n1,2,2, 234\n1,3,5,7\n1,3,1000,234\n", Paid([3, 1005])),
    ("", "transfers --no-control-sum", "from;to;amount;code\n1;2;1;234\n", Paid([1, 0])),
    ("", "transfers --no-control-sum", "amount,code,from,to\n1,234,1,2\n", Paid([1, 0])),
    ("", "transfers --no-control-sum", "from,to,amount\n3,2,1,000\n", Refused("it has 4 fields, and the header has 3")),
    ("", "transfers --no-control-sum", "from,to,amount,\n1,2,5,\n1,2,1,234\n", Refused("its field 4 has a value")),
    // A missing or a further field moves values into other columns.
    ("clients2-4", "transfers --no-control-sum --decimals 2 --ignore-column invoice", "from,to,amount,invoice\n1,2,5.25,7001\n1,3,7002\n1,2,6.75,7003\n", Refused("may have moved")),
    ("break2-clients-4", "transfers --no-control-sum --decimals 2 --ignore-column invoice --ignore-column memo", "from,to,amount,invoice,memo\n1,2,5.25,7001\n1,3,7002\n", Refused("may have moved")),
    ("break2-clients-4", "transfers --no-control-sum --decimals 2 --ignore-column invoice", "from,to,amount,invoice,\n1,2,5.25,7001,\n1,3,7002,\n", Refused("may have moved")),
    ("break2-clients-4", "transfers --no-control-sum --decimals 2 --ignore-column invoice", "from, to, amount, invoice\n1, 2, 5.25, 7001\n1, 3, 7002\n", Refused("may have moved")),
    ("break2-clients-4", "transfers --no-control-sum --decimals 2 --ignore-column invoice", "from,to,amount,invoice\n1,2,5.25,=\"007001\"\n1,3,=\"007002\"\n", Refused("may have moved")),
    ("break2-clients-4", "transfers --no-control-sum --decimals 2 --ignore-column total", "from,to,amount,total\n1,2,5.25,7 001.00\n1,3,7 002.00\n", Refused("may have moved")),
    ("clients3x-4", "transfers --control-sum 650 --ignore-column invoice", "amount,from,to,invoice\n100,1,2,7001\n250,3,4\n300,1,2,7003\n", Refused("may have moved")),
    ("clients5-4", "transfers --no-control-sum --ignore-column memo", "\"from\"\t\"to\"\t\"amount\"\t\"memo\"\n\"1\"\t2\t3\t50000\t\n\"2\"\t2\t4\t70000\t\n", Refused("may have moved")),
    ("clients5-4", "transfers --no-control-sum --ignore-column memo", "\"from\",\"to\",\"amount\",\"memo\"\n\"1\",2,3,50000,\n\"2\",2,4,70000,\n", Refused("may have moved")),
    ("clients5-4", "transfers --no-control-sum --ignore-column memo", "\"from\";\"to\";\"amount\";\"memo\"\n\"1\";2;3;50000;\n\"2\";2;4;70000;\n", Refused("may have moved")),
    ("", "transfers --control-sum 500 --assume-intact --ignore-column memo", "from;to;amount;memo\n1;2;200;rent;\n1;2;300\n", Paid([500, 0])),
    ("files-5", "transfers --no-control-sum --decimals 2", "1,2,2500.50\n1,3,2500.50\nfrom,to,amount\n", Refused("precedes the header")),
    ("", "transfers --control-sum 7 --skip-line 1", "1,2027,1\nfrom,to,amount\n1,2,7\n", Paid([7, 0])),
    ("", "transfers --control-sum 7", "from,to,amount\n1,2,7\nTotal,,7\n", Refused("line 3 of")),
    ("", "transfers --control-sum 7 --skip-line 3", "from,to,amount\n1,2,7\nTotal,,7\n", Paid([7, 0])),
    ("", "transfers --control-sum 7 --skip-line 4", "from,to,amount\n1,2,7\n", Refused("no row of")),
    // A file can be cut off within its last value.
    ("files-1", "transfers --control-sum 2600.00 --decimals 2", "amount,from,to\n100.00,1,2\n2500.00,1,47", Refused("it has no line end")),
    ("files-1", "transfers --control-sum 2600.00 --decimals 2", "from,to,amount,unique_reference\n1,2,100.00,INV-2027-0041\n1,3,2500.00,INV-2027-00", Refused("it has no line end")),
    ("break-import-12", "transfers --control-sum 5", "from,to,amount,unique_reference\n1,2,5,=\"", Refused("it has no line end")),
    ("break-import-12", "transfers --control-sum 5", "from,to,amount,unique_reference\n1,2,5,\"=\"", Refused("it has no line end")),
    ("break-import-12", "transfers --control-sum 5", "from,to,amount,unique_reference\n1,2,5,\"=\"\"000125\"", Refused("it has no line end")),
    ("files-18", "transfers --no-control-sum --decimals 2", "from,to,amount\n1,2,123", Refused("it has no line end")),
    ("files-18", "transfers --control-sum 1234.56 --decimals 2", "from,to,amount\n1,2,123", Refused("add up to")),
    ("break-import-8", "transfers --no-control-sum --decimals 3 --decimal-mark ,", "from;to;amount\n1;2;1.000\n1;2;7.000", Refused("it has no line end")),
    ("", "transfers --control-sum 5", "from,to,amount,date\n1,2,5,2027-01-3", Refused("it has no line end")),
    ("", "transfers --control-sum 5", "from,to,amount,reference\n1,2,5,", Refused("it has no line end")),
    ("", "accounts", "account\n47", Refused("it has no line end")),
    ("", "transfers --control-sum 5 --assume-intact", "amount,from,to\n5,1,2", Paid([5, 0])),
    // Stray quotes can hide rows.
    ("files-18", "transfers --no-control-sum --ignore-column memo", "from,to,amount,memo\n1,4,10,\"rent\n1,2,20,fee\n1,3,30,tax\"\n", Refused("a quoted field has several lines")),
    ("files-18", "transfers --control-sum 60 --ignore-column memo", "from,to,amount,memo\n1,4,10,\"rent\n1,2,20,fee\n1,3,30,tax\"\n", Refused("add up to")),
    ("break-import-8", "transfers --no-control-sum --ignore-column memo", "from,to,amount,\"memo\n1,2,5,a\"\n1,2,7,b\n", Refused("a quoted field has several lines")),
    ("break-import-8", "transfers --control-sum 12 --ignore-column memo", "from,to,amount,\"memo\n1,2,5,a\"\n1,2,7,b\n", Refused("columns that the import does not read")),
    ("break2-clients-6", "transfers --no-control-sum --ignore-column payee --ignore-column memo", "payee,memo,from,to,amount\nBolt,rent,1,2,5\n\"Smith, John\",\",1,3,6\nAcme,\",1,4,7\n", Refused("a quoted field has several lines")),
    ("break2-clients-6", "transfers --control-sum 18 --ignore-column payee --ignore-column memo", "payee,memo,from,to,amount\nBolt,rent,1,2,5\n\"Smith, John\",\",1,3,6\nAcme,\",1,4,7\n", Refused("add up to")),
    ("clients2-3", "transfers --no-control-sum --ignore-column payee --ignore-column memo", "payee,from,to,amount,memo\nBolt,1,2,5,rent\n\"Smith, John\",1,3,6,\"\nAcme,1,4,7,\"\n", Refused("a quoted field has several lines")),
    ("clients2-3", "transfers --control-sum 18 --ignore-column payee --ignore-column memo", "payee,from,to,amount,memo\nBolt,1,2,5,rent\n\"Smith, John\",1,3,6,\"\nAcme,1,4,7,\"\n", Refused("add up to")),
    ("", "transfers --no-control-sum --ignore-column memo", "from,to,amount,memo\n1,2,1,\"Bonus\n1,2,2,rent\n", Refused("quote that is not closed")),
    ("", "transfers --no-control-sum --ignore-column memo", "from,to,amount,memo\n1, 2, 2, \"\n1, 2, 4, \"\n", Refused("quote that is not closed")),
    ("", "transfers --no-control-sum --ignore-column memo", "from,to,amount\n\"1\",\"2\",\"25", Refused("quote that is not closed")),
    // A value has one reading, or is refused.
    ("files-3", "transfers --control-sum 4,300.00", "from,to,amount\n1,2,\"2,500.00\"\n1,3,\"1,800.00\"\n", Refused("pass --decimals")),
    ("files-3", "transfers --control-sum 4,300.00 --decimals 2", "from,to,amount\n1,2,\"2,500.00\"\n1,3,\"1,800.00\"\n", Paid([250000, 180000])),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,4711.0\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,\"4,711\"\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,4 711\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,'4711\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,#4711\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,4.711E3\n", Refused("--literal-references")),
    ("clients5-3", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,500,'INV-7\n", Refused("--literal-references")),
    ("", "transfers --no-control-sum --literal-references", "from,to,amount,unique_reference\n1,2,500,2027-001\n", Paid([500, 0])),
    ("", "transfers --no-control-sum", "from,to,amount,unique_reference\n1,2,5,=\"012\"\n1,2,5,INV-4711.0\n", Paid([10, 0])),
    ("files-22", "transfers --no-control-sum", "from,to,unique_reference,amount\n1,2,INV-7,100\n1,2,INV-7,100\n", Refused("line 2 has the same unique_reference")),
];

#[test]
fn each_file_is_paid_as_it_states_or_refused_before_any_write() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n3\n4\n");
    let client = cluster.connect_ledger().wait();
    let read_state = || {
        let reply = client.lookup_accounts(&[2, 3]).wait().unwrap();
        let states = [0, 1].map(|index| reply.results[index].unwrap());
        (reply.time.write_op, states.map(|state| state.credits as i128 - state.debits as i128))
    };
    for (index, (bug_id, arguments, content, expected)) in CASES.iter().enumerate() {
        println!("{bug_id}: {arguments} {content:?}");
        let arguments = match arguments.split(' ').next() {
            Some("accounts") => arguments.to_string(),
            Some("balances") => format!("{arguments} --allow-used-accounts --name {index}"),
            _ => format!("{arguments} --name {index}"),
        };
        let (write_op, balances) = read_state();
        match expected {
            Refused(message) => {
                cluster.expect_import_error(&arguments, content, message);
                assert_eq!(read_state(), (write_op, balances));
            }
            Paid(amounts) => {
                cluster.import_file(&arguments, content);
                assert_eq!(read_state().1, [0, 1].map(|index| balances[index] + amounts[index]));
            }
        }
    }
}
