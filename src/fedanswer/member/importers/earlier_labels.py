"""The words of labels that earlier readers knew, which decided a table's text and so its ID.

Retractions are by ID, so these lists must not change. See journal/import-identity.md.
"""

from contextlib import AbstractContextManager

from fedanswer.member.importers.source import ReaderVersion
from fedanswer.member.labels.grids import limit_known_words

_WORDS = """
2fa 4 a aba acc acceso access account accountholder accounts acct accts action addr address
addresses administration aka alias aliases alien american amex amount analyst answer answers
applicant area as atm authentication authenticator b back backup balance bank being bene
beneficiaries beneficiary benefit benefits biller birth birthdate birthday bofd born borrower box
branch business c call callback car card cardholder cardnumber cards case category cc ccn cd cedula
cell cellphone challenge check checking cheque chk cif city civil clabe claim client clients cnpj
code codes codeword codigo comment comments commercial company condition confidential confirmation
consular contact contract contrasena counterparties counterparty country cpf credentials creds csc
currency cust customer customers cv2 cvc cvc2 cvn cvv cvv2 cvvs d date dateofbirth dba dda de debit
deposit description destination detail details device devices diagnosed diagnosis digit digits
discover dl dln do dob document domain domains driver drivers dx e ein email emails employee
employer ending ends engineering entity epin error expires expiry express ext factor family
familyname fax fein field file first firstname for forename forenames four from full fullname given
givenname government green handle health heloc hicn holder hospitalized i iban id identification
identifier identifiers identity ids imei in individual initial institution insurance investigator
invoice ip ipin ips ira item itin known l landline last last4 lastfour lastname lic licence
licences license licenses line list loan location log login logon mac maiden mail mastercard
matricula mbi mbr mc media medicaid medical medicare medication member membership memo memorable
merchant mfa middle middlename military mma mmn mobile mother mothers mpin msisdn mule n name names
national ni nickname nif nino no not note notes number numbers o odfi of office officer on one
online opened order organisation organization originator otp otpcode otps owner p pan parties party
pass passcode passcodes passphrase passport passports passwd password passwords payee payees payer
person personal pet ph phone phones photo phrase pin pincode pinnumber pins place policy postal
press privileged product profile promo pw pwd question questions r rdfi reason receiving recipient
recovery ref reference registration remitter reset restricted return reviewer rfc role routing rt
rtg rtn rule s sar sav savings school sec secret security seed seguridad seguro sender serial share
sin sms soc social sort source ss ssn ssns state states status street subject suffering suffers
summary surgery surname suspect suspects swift t tax taxid taxpayer tel telephone teller text
texted tfn the therapy ticket time tin tins title total totp tpin trace tracking transaction
transit treated treatment txn type unlock url us usc uscis user username utr value vat vendor
verbal verificacion verification victim visa voter wallet wallets was web website whatsapp with
word words worker yob zip"""
_WORDS_OF_0_4 = "bankgiro cav2 ccv cdl he psw pswd pword rsa securid she token use uses"
_WORDS_BY_VERSION = {
    ReaderVersion.RELEASE_0_3: frozenset(_WORDS.split()),
    ReaderVersion.RELEASE_0_4: frozenset(f"{_WORDS} {_WORDS_OF_0_4}".split()),
}


def use_earlier_labels(reader_version: ReaderVersion) -> AbstractContextManager[None]:
    return limit_known_words(_WORDS_BY_VERSION[reader_version])
